package io.tieline.cli.verify;

import picocli.CommandLine.Command;

/** The parent of the checks. */
@Command(
    name = "verify",
    description = "Check the promises under random faults.",
    subcommands = {SimulationCommand.class, VerifyClusterCommand.class, HistoryCommand.class})
public final class VerifyCommand {}
