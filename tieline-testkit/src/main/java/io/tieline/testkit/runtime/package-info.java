/** Deterministic implementations of the event loop and the network, in virtual time. */
package io.tieline.testkit.runtime;
