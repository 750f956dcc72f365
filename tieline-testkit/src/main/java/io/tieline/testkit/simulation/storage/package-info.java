/** The workload disk-limits: uneven disks and stalled backups, and the oracles for both. */
package io.tieline.testkit.simulation.storage;
