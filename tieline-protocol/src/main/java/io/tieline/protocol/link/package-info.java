/** Links: conflated, credited streams of rows with expiring freshness proofs. */
package io.tieline.protocol.link;
