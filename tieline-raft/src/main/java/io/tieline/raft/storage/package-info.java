/** The node's write-ahead log, snapshots and recovery, on an abstract disk. */
package io.tieline.raft.storage;
