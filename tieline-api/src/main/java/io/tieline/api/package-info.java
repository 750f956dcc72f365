/**
 * What an application implements: source types, view types and the graph that links their actors.
 */
package io.tieline.api;
