/** The gateways, readers and webhook that write the history. */
package io.tieline.testkit.verification.client;
