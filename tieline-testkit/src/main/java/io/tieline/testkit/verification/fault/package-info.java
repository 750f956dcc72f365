/** Random faults for a local cluster. */
package io.tieline.testkit.verification.fault;
