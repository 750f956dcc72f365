package io.tieline.cli.topology;

import io.tieline.admin.security.FileReplacer;
import io.tieline.cli.OutputOptions;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.TopologyGenerator;
import io.tieline.grid.topology.TopologyReader;
import io.tieline.grid.topology.TopologySummary;
import io.tieline.grid.topology.TopologyWriter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Generates and checks topology files, which needs no cluster, and applies them. */
@Command(
    name = "topology",
    description = "Generate, check, apply and export topology files.",
    subcommands = {ApplyCommand.class, ExportCommand.class})
public final class TopologyCommand {
  @Command(name = "generate", description = "Write the topology file of a skewed synthetic grid.")
  void generateFile(
      @Mixin GridShapeOptions shape,
      @Option(
              names = "--output",
              paramLabel = "FILE",
              description = "The file to create (default: standard output).")
          @Nullable Path file,
      @Option(names = "--force", description = "Replace the file if it exists.") boolean force,
      @Mixin OutputOptions output)
      throws IOException {
    Topology topology = TopologyGenerator.generate(shape.createShape());
    writeOutput(file, force, writer -> TopologyWriter.write(topology, writer));
    if (file != null) {
      printSummary(topology, output);
    }
  }

  @FunctionalInterface
  interface TextWriter {
    void writeText(Writer output) throws IOException;
  }

  /** Writes to {@code file}, or to standard output if that is null. */
  static void writeOutput(@Nullable Path file, boolean force, TextWriter writer)
      throws IOException {
    if (file == null) {
      // System.out hides write errors, such as a full disk.
      try (Writer output =
          new OutputStreamWriter(
              new FileOutputStream(FileDescriptor.out), StandardCharsets.UTF_8)) {
        writer.writeText(output);
      }
      return;
    }
    if (!force && Files.exists(file) && Files.size(file) > 0) {
      throw new IOException(file + " already exists; add --force to replace it");
    }
    FileReplacer.replaceFile(
        file,
        path -> {
          try (Writer output = Files.newBufferedWriter(path)) {
            writer.writeText(output);
          }
        });
  }

  @Command(name = "check", description = "Validate a topology file and print its counts.")
  void checkFile(
      @Parameters(paramLabel = "FILE", description = "The topology file.") Path file,
      @Option(
              names = "--site",
              paramLabel = "SITE",
              split = ",",
              description = "The sites that the file may name (default: any).")
          @Nullable List<String> sites,
      @Mixin OutputOptions output)
      throws IOException {
    printSummary(TopologyReader.read(file, sites == null ? List.of() : sites), output);
  }

  private static void printSummary(Topology topology, OutputOptions output) {
    output.printResult(TopologySummary.create(topology));
  }
}
