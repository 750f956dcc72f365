/**
 * A TCP proxy that adds distance, loss, bandwidth caps and partitions between local nodes. It runs
 * in its own process.
 */
package io.tieline.devtools.emulator;
