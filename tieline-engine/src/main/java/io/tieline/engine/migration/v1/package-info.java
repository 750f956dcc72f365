/**
 * The sequence state of format version 1, which release 0.1.0 wrote. It replays that release's log
 * entries with their original outcomes, and decodes its state for conversion.
 */
package io.tieline.engine.migration.v1;
