package io.tieline.cli.source;

import picocli.CommandLine.Command;

/** Groups the source commands. */
@Command(
    name = "source",
    description = "Copy events from a broker into a cluster, until stopped.",
    subcommands = {KafkaSourceCommand.class, MqttSourceCommand.class})
public final class SourceCommand {}
