/**
 * Both ends of a link, written once for nodes, relays and clients.
 *
 * <p>The subscribing end is {@link io.tieline.protocol.link.LinkCache}: one {@code CopyTable} per
 * partition, filled by the upstream that its {@code RouteSelector} chooses. The publishing end is
 * {@code Publisher}, which serves those tables in sweeps under a {@code CreditWindow}. Readers use
 * {@link io.tieline.protocol.link.ViewSource}. docs/formats/links.md describes the frames.
 */
package io.tieline.protocol.link;
