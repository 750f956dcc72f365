/** An example application that counts cars at gates, and free spaces per garage and city. */
package io.tieline.examples.parking;
