/** The per-site catalog, and how its map reaches every node and that node's disk. */
package io.tieline.engine.catalog;
