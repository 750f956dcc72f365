/**
 * Open-loop synthetic meter traffic, and the independent recomputation of the views that it must
 * produce.
 */
package io.tieline.devtools.load;
