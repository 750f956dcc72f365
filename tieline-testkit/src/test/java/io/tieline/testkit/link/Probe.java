package io.tieline.testkit.link;
import static io.tieline.testkit.link.LoadedGrid.MS;
import io.tieline.testkit.runtime.*;
import io.tieline.testkit.simulation.cluster.*;
import io.tieline.protocol.link.*;
import java.util.*;
public class Probe {
  static boolean model;
  static Map<SimulatedLoop, long[]> busy = new HashMap<>();
  static void occupy(SimulatedLoop loop, long ns) {
    long[] until = busy.computeIfAbsent(loop, k -> new long[1]);
    var w = loop.getWorld();
    until[0] = Math.max(until[0], w.getTimeNs()) + ns;
    if (!loop.isPaused()) { loop.pause(); wake(loop, until); }
  }
  static void wake(SimulatedLoop loop, long[] until) {
    var w = loop.getWorld();
    if (w.getTimeNs() >= until[0]) loop.resume(); else w.schedule(until[0] - w.getTimeNs(), () -> wake(loop, until));
  }
  static void steal(SimulatedNode n, double share, Random r) {
    var w = n.getLoop().getWorld();
    long d = (long) (-Math.log(r.nextDouble()) * 6 * MS);
    if (n.isRunning()) occupy(n.getLoop(), d);
    w.schedule(d + (long) (-Math.log(r.nextDouble()) * 6 * MS * (1 - share) / share), () -> steal(n, share, r));
  }
  public static void main(String[] a) {
    int n = Integer.getInteger("nodes", 30);
    long t0 = System.currentTimeMillis();
    LoadedGrid g = new LoadedGrid(Integer.getInteger("sites", 4), n, Integer.getInteger("gateways", 2000));
    System.err.println("init " + g.world.getTimeNs() / MS + " " + (System.currentTimeMillis() - t0));
    g.addSubscribers(Integer.getInteger("subs", 2000));
    for (int i = 0; i < 6; i++) { g.world.runFor(500 * MS); Map<Object, Integer> rs = new TreeMap<>(); g.readLinks().forEach(f -> { if (f.reason() != null) rs.merge(f.reason(), 1, Integer::sum); }); if (rs.isEmpty()) break; if (Boolean.getBoolean("v")) System.err.println(i + " " + rs + " " + (System.currentTimeMillis() - t0)); }
    System.err.println("fresh " + g.world.getTimeNs() / MS + " " + (System.currentTimeMillis() - t0));
    var map = g.cluster.getMergedMap();
    Set<String> holders = new HashSet<>();
    map.getSites().forEach(s -> s.partitions().forEach(p -> holders.addAll(p.replicas())));
    if (Boolean.getBoolean("v")) map.getSites().forEach(s -> { StringBuilder b = new StringBuilder(); s.nodes().forEach(x -> b.append(holders.contains(x.name()) ? 'R' : '.')); System.out.println(s.name() + " " + b + " " + s.partitions().size() + " " + s.catalog().replicas()); });
    Map<String, Map<String, long[]>> counts = new TreeMap<>();
    Map<String, long[]> perNode = new TreeMap<>();
    double share = Double.parseDouble(System.getProperty("steal", "0"));
    g.world.setFrameFilter((from, to, service, frame) -> {
      boolean fn = !from.getPeer().name().isEmpty(), tn = !to.getPeer().name().isEmpty();
      if (from == to) return frame;
      String k = service + (fn && tn ? "" : "-client") + (service.name().equals("LINK") && frame.length < 14 && (frame[0] & 15) == Integer.getInteger("credit", -1) ? "-credit" : "");
      if (fn) { counts.computeIfAbsent(holders.contains(from.getHost()) ? "replica" : "spare", x -> new TreeMap<>()).computeIfAbsent(k, x -> new long[2])[0]++; perNode.computeIfAbsent(from.getHost(), x -> new long[1])[0]++; if (share > 0) occupy(from, 55_000);}
      if (tn) { counts.computeIfAbsent(holders.contains(to.getHost()) ? "replica" : "spare", x -> new TreeMap<>()).computeIfAbsent(k, x -> new long[2])[1]++; perNode.computeIfAbsent(to.getHost(), x -> new long[1])[0]++; if (share > 0) occupy(to, 55_000);}
      return frame;
    });
    Random r = new Random(5);
    if (share > 0) g.cluster.listNodes().forEach(x -> { x.getDisk().setSyncLatency(MS, 4 * MS); steal(x, Math.min(0.45, share * Math.exp(0.7 * r.nextGaussian())), r); });
    g.world.runFor((share > 0 ? 2000 : 500) * MS);
    counts.clear(); perNode.clear(); g.resetLags();
    int s = Integer.getInteger("seconds", 3);
    g.world.runFor(s * 1000 * MS);
    counts.forEach((c, m) -> {
      long d = s * (long) (c.equals("replica") ? holders.size() : g.cluster.listNodes().size() - holders.size());
      StringBuilder b = new StringBuilder(c + "(" + d / s + ")"); long[] t = new long[2];
      m.forEach((k, v) -> { t[0] += v[0]; t[1] += v[1]; b.append(" " + k + " " + v[0] / d + "/" + v[1] / d); });
      System.out.println(b + " ALL " + t[0] / d + "/" + t[1] / d);
    });
    long[] pn = perNode.values().stream().mapToLong(v -> v[0] / s).sorted().toArray();
    long[] ages = g.readLinks().stream().mapToLong(Freshness::ageMs).sorted().toArray();
    System.out.print("node frames mean " + Arrays.stream(pn).sum() / pn.length + " p90 " + pn[pn.length * 9 / 10] + " max " + pn[pn.length - 1] + "; age p50 " + ages[ages.length / 2] + " max " + ages[ages.length - 1] + "; lag " + g.lags.getValueAtPercentile(50) / 1000 + "/" + g.lags.getValueAtPercentile(99) / 1000);
    g.waits.forEach((k, h) -> System.out.printf("; %s %.0f/%d", k, h.getMean() / 1000, h.getValueAtPercentile(99) / 1000));
    System.out.println(" [" + (System.currentTimeMillis() - t0) / 1000 + " s]");
    for (String kill : System.getProperty("kill", "").split(",")) {
      if (kill.isEmpty()) continue;
      SimulatedNode victim = kill.startsWith("R") ? g.findRegionOwner(kill) : kill.equals("cut") ? null : g.cluster.getNode(kill);
      int[] lines = {0};
      g.world.setLogSink(l -> { if (l.contains("slow relay")) lines[0]++; if (Boolean.getBoolean("v")) System.out.println(l); });
      g.resetLags(); perNode.clear();
      if (victim != null) victim.losePower();
      long stale = 0, maxAge = 0, last = 0; Map<Object, Integer> reasons = new TreeMap<>();
      for (int i = 0; i < 100; i++) { g.world.runFor(25 * MS);
        for (Freshness f : g.readLinks()) { if (f.reason() != null) { stale++; last = i * 25; reasons.merge(f.reason(), 1, Integer::sum);} maxAge = Math.max(maxAge, f.ageMs()); } }
      System.out.println("kill " + kill + " " + victim + (holders.contains(victim.getName()) ? " (replica)" : " (spare)") + ": stale " + stale + " " + reasons + " until " + last + " max age " + maxAge + " lag p99 " + g.lags.getValueAtPercentile(99) / 1000 + " max " + g.lags.getMaxValue() / 1000 + " lines " + lines[0]);
      victim.start(); g.world.runFor(2500 * MS);
    }
  }
}
