/**
 * The only route from protocol and core code to time, randomness and the network. Netty implements
 * it in production, and the simulator in tests.
 */
package io.tieline.runtime;
