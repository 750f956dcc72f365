/**
 * The benchmark harness: a cluster under open-loop load, and what is measured on it. See
 * docs/benchmarks.md.
 */
package io.tieline.testkit.bench;
