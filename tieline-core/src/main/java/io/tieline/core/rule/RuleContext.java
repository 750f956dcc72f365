package io.tieline.core.rule;

import io.tieline.core.partition.owner.PartitionOwner;
import io.tieline.core.replication.Replica;
import io.tieline.protocol.runtime.EventLoop;
import java.util.function.Supplier;

/** What the rules of one partition use while {@code owner} is open. */
public record RuleContext(
    EventLoop loop,
    Replica replica,
    PartitionOwner owner,
    Supplier<ScanService> scans,
    Supplier<WebhookSender> sender) {}
