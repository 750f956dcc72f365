/** What Tieline's own modules need from the client. It is not part of the user API. */
package io.tieline.client.internal;
