package io.tieline.grid.topology;

import static io.tieline.csv.CsvException.quoteText;

import io.tieline.api.ActorAddress;
import io.tieline.api.ReportIntervals;
import io.tieline.csv.CsvTable;
import io.tieline.csv.Ids;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Reads a topology file, which has one row per meter. The first invalid row ends the read. */
public final class TopologyReader {
  static final List<String> REQUIRED_COLUMNS =
      List.of("meter_id", "transformer_id", "substation_id", "region_id", "site");
  static final String RATING_COLUMN = "rating_kva";

  static final String CRITICAL_COLUMN = "critical";
  static final String INTERVAL_COLUMN = "report_interval_s";
  static final int METER = 0;
  static final int TRANSFORMER = 1;
  static final int SUBSTATION = 2;
  static final int REGION = 3;
  static final int SITE = 4;
  static final int RATING = 5;
  static final int CRITICAL = 6;
  static final int INTERVAL = 7;
  private static final BigDecimal MAX_RATING_KVA = BigDecimal.valueOf(1_000_000_000);

  /** The value of a column, and the line that first gave it. */
  private record Assignment(String value, long lineNumber) {}

  private static final class PendingTransformer {
    final Assignment substation;
    final Assignment site;
    final String regionId;
    final List<String> meterIds = new ArrayList<>();
    final Map<String, Integer> reportIntervalsS = new HashMap<>();
    String ratingText = "";
    long ratingVa;
    long ratingLineNumber;
    boolean critical;

    PendingTransformer(Assignment substation, Assignment site, String regionId) {
      this.substation = substation;
      this.site = site;
      this.regionId = regionId;
    }
  }

  private final CsvTable table;
  private final List<String> sites;
  private final Map<String, Long> meterLineNumbers = new HashMap<>();
  private final Map<String, PendingTransformer> transformers = new LinkedHashMap<>();
  private final Map<String, Assignment> substationRegions = new HashMap<>();

  private TopologyReader(CsvTable table, List<String> sites) {
    this.table = table;
    this.sites = sites;
  }

  /**
   * Reads {@code file}.
   *
   * @param sites the cluster's sites; if empty, the file may name any site
   * @throws IllegalArgumentException if the file is invalid, with a message that names the line
   */
  public static Topology read(Path file, List<String> sites) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IOException(file + " is a directory; expected a topology file");
    }
    try (InputStream input = Files.newInputStream(file)) {
      return new TopologyReader(
              new CsvTable(
                  input,
                  REQUIRED_COLUMNS,
                  List.of(RATING_COLUMN, CRITICAL_COLUMN, INTERVAL_COLUMN)),
              sites)
          .readRows();
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(file + ": " + exception.getMessage(), exception);
    }
  }

  private Topology readRows() throws IOException {
    while (table.readRow()) {
      try {
        addRow();
      } catch (IllegalArgumentException exception) {
        throw new IllegalArgumentException(
            "line " + table.getLineNumber() + ": " + exception.getMessage(), exception);
      }
    }
    if (transformers.isEmpty()) {
      throw new IllegalArgumentException("the file has a header but no meters");
    }
    Ids.checkColumn(REQUIRED_COLUMNS.get(METER), meterLineNumbers.keySet());
    Ids.checkColumn(REQUIRED_COLUMNS.get(TRANSFORMER), transformers.keySet());
    Ids.checkColumn(REQUIRED_COLUMNS.get(SUBSTATION), substationRegions.keySet());
    Ids.checkColumn(REQUIRED_COLUMNS.get(REGION), collectIds(pending -> pending.regionId));
    Ids.checkColumn(REQUIRED_COLUMNS.get(SITE), collectIds(pending -> pending.site.value()));
    List<Transformer> result = new ArrayList<>();
    transformers.forEach((id, pending) ->
        result.add(
            new Transformer(
                id,
                pending.substation.value(),
                pending.regionId,
                pending.site.value(),
                pending.ratingVa,
                List.copyOf(pending.meterIds),
                pending.critical,
                pending.reportIntervalsS)));
    return new Topology(result);
  }

  private Set<String> collectIds(Function<PendingTransformer, String> getter) {
    return transformers.values().stream().map(getter).collect(Collectors.toSet());
  }

  private void addRow() {
    long lineNumber = table.getLineNumber();
    String meterId = readId(table, METER);
    String transformerId = readId(table, TRANSFORMER);
    String substationId = readId(table, SUBSTATION);
    String regionId = readId(table, REGION);
    String site = readId(table, SITE);
    Long firstLineNumber = meterLineNumbers.putIfAbsent(meterId, lineNumber);
    if (firstLineNumber != null) {
      throw new IllegalArgumentException(
          "meter " + quoteText(meterId) + " is repeated; it is also on line " + firstLineNumber);
    }
    Assignment region =
        substationRegions.computeIfAbsent(substationId, id -> new Assignment(regionId, lineNumber));
    PendingTransformer transformer = transformers.get(transformerId);
    if (transformer == null) {
      checkSite(sites, site);
      transformer =
          new PendingTransformer(
              new Assignment(substationId, lineNumber),
              new Assignment(site, lineNumber),
              region.value());
      transformers.put(transformerId, transformer);
    }
    checkSameValue(
        "transformer", transformerId, "substations", transformer.substation, substationId);
    checkSameValue("transformer", transformerId, "sites", transformer.site, site);
    checkSameValue("substation", substationId, "regions", region, regionId);
    readRating(transformerId, transformer);
    transformer.critical |= !table.isEmpty(CRITICAL) && readCritical(table);
    int intervalS = table.isEmpty(INTERVAL) ? 0 : readIntervalS(table);
    if (intervalS > 0) {
      transformer.reportIntervalsS.put(meterId, intervalS);
    }
    transformer.meterIds.add(meterId);
  }

  /** 0 means no interval. */
  static int readIntervalS(CsvTable table) {
    long intervalS = table.getInteger(INTERVAL);
    if (intervalS < 0 || intervalS > ReportIntervals.MAX_INTERVAL_S) {
      throw new IllegalArgumentException(
          INTERVAL_COLUMN
              + " "
              + quoteText(table.getText(INTERVAL))
              + " is outside the range 0 to "
              + ReportIntervals.MAX_INTERVAL_S);
    }
    return (int) intervalS;
  }

  static boolean readCritical(CsvTable table) {
    return switch (table.getText(CRITICAL).toLowerCase(Locale.ROOT)) {
      case "true", "yes", "1" -> true;
      case "false", "no", "0" -> false;
      default ->
          throw new IllegalArgumentException(
              CRITICAL_COLUMN
                  + " "
                  + quoteText(table.getText(CRITICAL))
                  + " is not true, false, yes, no, 1 or 0");
    };
  }

  static String readId(CsvTable table, int columnIndex) {
    String id = table.getId(columnIndex);
    if (!ActorAddress.isValidId(id)) {
      throw new IllegalArgumentException(
          REQUIRED_COLUMNS.get(columnIndex)
              + (id.isEmpty()
                  ? " is empty"
                  : " "
                      + quoteText(id)
                      + " is longer than "
                      + ActorAddress.MAX_ID_BYTES
                      + " bytes"));
    }
    if (id.equals("*") && columnIndex != METER && columnIndex != SITE) {
      throw new IllegalArgumentException(
          REQUIRED_COLUMNS.get(columnIndex) + " is '*', which in rules stands for all views");
    }
    return id;
  }

  static void checkSite(List<String> sites, String site) {
    if (!sites.isEmpty() && !sites.contains(site)) {
      sites.forEach(known -> Ids.checkAppearance(REQUIRED_COLUMNS.get(SITE), Set.of(known, site)));
      throw new IllegalArgumentException(
          "unknown site " + quoteText(site) + "; the cluster's sites are " + sites);
    }
    if (site.contains(GridGraph.SITE_SEPARATOR)) {
      throw new IllegalArgumentException(
          "site "
              + quoteText(site)
              + " contains '"
              + GridGraph.SITE_SEPARATOR
              + "', which separates the region from the site in a region_local id");
    }
  }

  /**
   * A transformer's rating may be on any of its rows, and must be the same on all that have one.
   */
  private void readRating(String transformerId, PendingTransformer transformer) {
    String text = table.getText(RATING);
    if (text.isEmpty() || text.equals(transformer.ratingText)) {
      return;
    }
    long ratingVa = readRatingVa(table);
    if (transformer.ratingText.isEmpty()) {
      transformer.ratingText = text;
      transformer.ratingVa = ratingVa;
      transformer.ratingLineNumber = table.getLineNumber();
    } else if (ratingVa != transformer.ratingVa) {
      checkSameValue(
          "transformer",
          transformerId,
          "ratings",
          new Assignment(transformer.ratingText, transformer.ratingLineNumber),
          text);
    }
  }

  static long readRatingVa(CsvTable table) {
    String text = table.getText(RATING);
    BigDecimal ratingKva = table.getDecimal(RATING);
    if (ratingKva.signum() < 0 || ratingKva.compareTo(MAX_RATING_KVA) > 0) {
      throw new IllegalArgumentException(
          RATING_COLUMN + " " + quoteText(text) + " is outside the range 0 to " + MAX_RATING_KVA);
    }
    return ratingKva.movePointRight(3).setScale(0, RoundingMode.UP).longValueExact();
  }

  private static void checkSameValue(
      String type, String id, String property, Assignment first, String value) {
    if (!first.value().equals(value)) {
      Ids.checkAppearance("the column of " + property, Set.of(first.value(), value));
      throw new IllegalArgumentException(
          type
              + " "
              + quoteText(id)
              + " has two "
              + property
              + ": "
              + quoteText(value)
              + " here and "
              + quoteText(first.value())
              + " on line "
              + first.lineNumber());
    }
  }
}
