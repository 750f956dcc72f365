package io.tieline.cli.cluster;

import io.tieline.admin.AdminSession;
import io.tieline.admin.BackupDirectory;
import io.tieline.engine.standby.operation.Backup;
import io.tieline.protocol.admin.SiteCopy;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "backup",
    description =
        "Copy the state, stored readings, topology, rules and settings of the running cluster into a directory.")
final class BackupCommand extends SessionSubcommand {
  record Result(
      String directory,
      long completeUnixMs,
      long partitionCount,
      long sizeBytes,
      List<MissingHistory> missingHistory) {}

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIRECTORY",
      description = "An empty or new directory.")
  Path outputDirectory;

  @Override
  int runCommand(AdminSession session) throws IOException, InterruptedException {
    Backup backup =
        BackupDirectory.writeBackup(
            session, session.fetchMap(connection.getUrls()), outputDirectory);
    Result result =
        new Result(
            outputDirectory.toString(),
            backup.getCompleteUnixMs(),
            backup.copies().stream()
                .mapToLong(copy -> copy.listPartitionCheckpoints().size())
                .sum(),
            backup.copies().stream().mapToLong(SiteCopy::countBytes).sum()
                + backup.countHistoryBytes(),
            MissingHistory.summarizeSegments(backup.findMissingSegments()));
    output.printResult(
        result,
        "Wrote %d partitions (%d bytes) to %s%s"
            .formatted(
                result.partitionCount(),
                result.sizeBytes(),
                outputDirectory,
                describeContent(backup, result.missingHistory())));
    return result.missingHistory().isEmpty() ? 0 : 1;
  }

  private static String describeContent(Backup backup, List<MissingHistory> missingHistory) {
    if (!missingHistory.isEmpty()) {
      return ". The backup is incomplete, so keep the previous one. It lacks these rows, which no replica has:"
          + MissingHistory.formatLines(missingHistory);
    }
    return ", with every event that was acknowledged before %s%s."
        .formatted(
            Instant.ofEpochMilli(backup.getCompleteUnixMs()),
            describeLosses(backup.acknowledgedLostIds().size()));
  }

  /** Returns a clause about the acknowledged losses of {@code backup}; empty without any. */
  static String describeLosses(int segmentCount) {
    return segmentCount == 0
        ? ""
        : ", except in %d lost segments whose loss was acknowledged".formatted(segmentCount);
  }
}
