/**
 * The scenario {@code bench storm}. {@link io.tieline.testkit.bench.storm.StormPlan} assigns the
 * roles, {@link io.tieline.testkit.bench.storm.MeterModel} defines every reading, and {@link
 * io.tieline.testkit.bench.storm.StormScenario} runs the gateways, subscribers, faults and checks.
 */
package io.tieline.testkit.bench.storm;
