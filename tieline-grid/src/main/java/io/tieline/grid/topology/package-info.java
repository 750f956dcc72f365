/**
 * The grid's topology: its CSV file, a generator of synthetic grids, and the actor graph of a grid.
 */
package io.tieline.grid.topology;
