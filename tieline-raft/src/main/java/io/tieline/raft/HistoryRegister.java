package io.tieline.raft;

import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The current history of each group, kept outside its replicas. The catalog of a site's standby
 * decides with {@link #applyClaim}, and each process of the site has a copy in memory.
 *
 * <p>A replica whose log does not continue its group's entry does not lead. It is elected only if
 * every registered voter agrees, which shows that none of them still has that history. {@code
 * model/recovery.pml} checks these rules.
 */
public final class HistoryRegister {
  private final Map<Integer, RegisteredHistory> entriesByGroup = new TreeMap<>();

  @Nullable RegisteredHistory findEntry(int groupId) {
    return entriesByGroup.get(groupId);
  }

  public List<RegisteredHistory> listEntries(IntPredicate groupFilter) {
    return entriesByGroup.values().stream()
        .filter(entry -> groupFilter.test(entry.groupId()))
        .toList();
  }

  /** Returns whether {@link #applyClaim} would change the register. */
  public boolean isChangedBy(RegisteredHistory claim) {
    return !computeEntry(claim).equals(findEntry(claim.groupId()));
  }

  /** The compare-and-set: stores {@code claim} if its log continues the group's present entry. */
  public void applyClaim(RegisteredHistory claim) {
    entriesByGroup.put(claim.groupId(), computeEntry(claim));
  }

  private RegisteredHistory computeEntry(RegisteredHistory claim) {
    RegisteredHistory stored = findEntry(claim.groupId());
    if (stored == null) {
      return new RegisteredHistory(claim.groupId(), claim.number() + 1, claim.configuration());
    }
    // The claim's number is the higher one if another standby has had the register meanwhile.
    boolean current =
        stored.isEquivalentTo(claim.configuration()) && stored.number() >= claim.number();
    return current || !stored.isContinuedBy(claim.configuration())
        ? stored
        : new RegisteredHistory(
            claim.groupId(), Math.max(stored.number(), claim.number()) + 1, claim.configuration());
  }

  /** Returns those of {@code entries} whose numbers are higher than the ones in this register. */
  public List<RegisteredHistory> selectNewerEntries(List<RegisteredHistory> entries) {
    return entries.stream()
        .filter(entry -> {
          RegisteredHistory known = findEntry(entry.groupId());
          return known == null || entry.number() > known.number();
        })
        .toList();
  }

  /** Returns the CRC-32C of the group ids and numbers. */
  public long computeChecksum() {
    WireWriter numbers = new WireWriter();
    entriesByGroup.forEach(
        (groupId, entry) -> numbers.writeVarLong(groupId).writeVarLong(entry.number()));
    CRC32C checksum = new CRC32C();
    checksum.update(numbers.getArray(), 0, numbers.getLength());
    return checksum.getValue();
  }

  /**
   * Updates a copy with the entries of the original or another copy. Returns whether it changed.
   */
  public boolean mergeEntries(List<RegisteredHistory> entries) {
    boolean changed = false;
    for (RegisteredHistory entry : entries) {
      RegisteredHistory known = findEntry(entry.groupId());
      if (known == null || (entry.number() >= known.number() && !entry.equals(known))) {
        entriesByGroup.put(entry.groupId(), entry);
        changed = true;
      }
    }
    return changed;
  }
}
