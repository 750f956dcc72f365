/** The grid's actor types: meters, and the views that aggregate them. */
package io.tieline.grid.actors;
