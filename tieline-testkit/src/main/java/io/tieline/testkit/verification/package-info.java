/**
 * {@code verify cluster}: records what real clients send and receive while nodes fail, and checks
 * the record against the documented promises. It uses only public interfaces, and shares no code
 * with the simulator's checker.
 */
package io.tieline.testkit.verification;
