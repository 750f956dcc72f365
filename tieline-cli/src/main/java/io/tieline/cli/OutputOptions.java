package io.tieline.cli;

import java.io.PrintWriter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The {@code --json} option that every command has. */
public final class OutputOptions {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(names = "--json", description = "Print the result as one line of JSON, last.")
  private boolean json;

  /**
   * Prints {@code result} with snake_case keys under {@code --json}, and otherwise {@code text}.
   */
  public void printResult(Object result, String text) {
    PrintWriter output = command.commandLine().getOut();
    output.println(json ? createMapper().writeValueAsString(result) : text);
    output.flush();
  }

  /** Prints {@code result} as one line under {@code --json}, and otherwise indented. */
  public void printResult(Object result) {
    printResult(result, createMapper().writerWithDefaultPrettyPrinter().writeValueAsString(result));
  }

  private static ObjectMapper createMapper() {
    return JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();
  }
}
