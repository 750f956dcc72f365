package io.tieline.cli.sink;

import picocli.CommandLine.Command;

/** Groups the sink commands. */
@Command(
    name = "sink",
    description = "Copy views and events into another system, until stopped.",
    subcommands = {KafkaSinkCommand.class, OpcUaSinkCommand.class})
public final class SinkCommand {}
