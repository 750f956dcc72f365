/** The operator's side of a forced recovery: which groups need it, and what it may lose. */
package io.tieline.admin.recovery;
