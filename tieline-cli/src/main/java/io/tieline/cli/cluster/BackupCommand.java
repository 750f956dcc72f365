package io.tieline.cli.cluster;

import io.tieline.admin.AdminSession;
import io.tieline.admin.BackupDirectory;
import io.tieline.engine.standby.operation.Backup;
import io.tieline.protocol.admin.SiteCopy;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "backup",
    description =
        "Copy the state, stored readings, topology, rules and settings of the running cluster into a directory.")
final class BackupCommand extends SessionSubcommand {
  record Result(String directory, long completeUnixMs, long partitionCount, long sizeBytes) {}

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
                + backup.countHistoryBytes());
    output.printResult(
        result,
        "Wrote %d partitions (%d bytes) to %s, with every event that was acknowledged before %s."
            .formatted(
                result.partitionCount(),
                result.sizeBytes(),
                outputDirectory,
                Instant.ofEpochMilli(result.completeUnixMs())));
    return 0;
  }
}
