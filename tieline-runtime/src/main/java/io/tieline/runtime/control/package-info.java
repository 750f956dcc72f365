/** Requests and replies off the data path: maps, look-ups and administration. */
package io.tieline.runtime.control;
