/**
 * The Java client: {@link io.tieline.client.TielineClient} writes events and subscribes to views.
 */
package io.tieline.client;
