/** Takes a planned change through its phases, and transfers the state of the actors that move. */
package io.tieline.engine.topology.commit;
