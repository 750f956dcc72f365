/**
 * Whether an event is saved, shown, live and proven. See docs/event-identity.md.
 *
 * <p>The leader decides whether an event is saved before it logs the {@code Verdict}: an event
 * above its source's {@code Marks} is new, and {@code VerdictRules} judges any other by the stored
 * and the {@code ProposedEvents}. Each replica then applies the saved events to {@code
 * SourceIdentities}, where {@code Display} decides the rest with constant state per source.
 */
@NullMarked
package io.tieline.engine.identity;

import org.jspecify.annotations.NullMarked;
