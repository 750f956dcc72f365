/** A partition's feeds: their names, their sources and what they have confirmed. */
package io.tieline.engine.partition.feed;
