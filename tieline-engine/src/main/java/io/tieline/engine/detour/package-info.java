/** Routes a node's link and control connections through a third site while a site is cut off. */
package io.tieline.engine.detour;
