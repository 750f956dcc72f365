/** The command that lists and retires feeds. */
package io.tieline.cli.feed;
