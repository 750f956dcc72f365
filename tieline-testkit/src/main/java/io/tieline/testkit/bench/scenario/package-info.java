/** The benchmark scenarios, one per class, each on the shared harness. */
package io.tieline.testkit.bench.scenario;
