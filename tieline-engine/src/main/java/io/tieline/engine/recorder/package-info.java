/**
 * An owner's observers, which log the events and samples of its views outside the path of a
 * reading.
 */
package io.tieline.engine.recorder;
