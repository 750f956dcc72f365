/** Child JVMs, ports and the files that describe them. */
package io.tieline.devtools.process;
