/*
 * The restart fence and the history register, for one group on the three nodes of site A.
 * B is the standby of A, and C is its standby while B is hosted. SITE_CHANGES enables the takeover
 * of A, and the takeover and return of B. With NO_STANDBY, A is the only site and has no register.
 *
 * Elections are atomic, since replication.pml checks them. A majority of three stands for the
 * extended quorum of five: the voters that a forced recovery leaves out can elect a leader.
 * A network partition is the absence of a step. Claims may be lost, or arrive at any later time.
 *
 * Invariants:
 *   1. At most one history serves, and none does after a takeover.
 *   2. No election replaces a registered or force-recovered history that has served, while one of
 *      its voters has it.
 *
 * Assumptions:
 *   1. The nodes that an operator declares stopped are stopped, and those of a forced recovery stay
 *      so until it serves or its node stops. FALSE_ATTESTATION removes this one.
 *   2. An operator's commands do not overlap.
 *   3. The standby changes only after the other catalogs have copied its register.
 *   4. Confirmed processes share one copy of the register.
 */
#define NODE_COUNT 3
#define ALL_NODES 7
#define NONE 0
#define B 0
#define C 1

#define BIT(number) (1 << (number))
#define HAS(mask, number) (((mask) & BIT(number)) != 0)
#define COUNT(mask) (((mask) & 1) + (((mask) >> 1) & 1) + (((mask) >> 2) & 1))
#define NODES_WITH(array, value) ((array[0] == value) | (array[1] == value) << 1 | (array[2] == value) << 2)
#define STANDBY (is_b_hosted -> C : B)

typedef Entry {
  byte history;
  byte number
}

/* By history: itself and its ancestors, its voters, and the register number known at its start. */
byte lineage[MAX_HISTORY + 1];
byte voters[MAX_HISTORY + 1];
byte register_number[MAX_HISTORY + 1];
byte history_count = 1;

/* By node: the history on its disk, those that old copies have, and the one that it has joined. */
byte disk[NODE_COUNT];
byte old_disks[NODE_COUNT];
byte joined[NODE_COUNT];
byte running_nodes;
byte confirmed_nodes;
byte old_disk_count;

Entry catalog[2];
Entry site_copy;
bool knows_takeover[2];
bool is_taken_over;
bool is_b_hosted;
/* The nodes of B from before its own takeover can start, but nobody confirms them. */
bool has_former_b;

/* The forced recovery that an operator waits for. */
byte pending_recovery;
byte protected_history;

#define CONTINUES(candidate, entry) \
  (entry.history == NONE || HAS(lineage[candidate], entry.history) || register_number[candidate] >= entry.number)
#define IS_RECOVERY(candidate) (voters[candidate] != ALL_NODES)
#define IS_MAJORITY(mask, candidate) (2 * COUNT((mask) & voters[candidate]) > COUNT(voters[candidate]))
#define HAS_MAJORITY(candidate) IS_MAJORITY(NODES_WITH(joined, candidate), candidate)
#ifdef NO_REGISTER_CHECK
#define MAY_LEAD(candidate) true
#else
#define MAY_LEAD(candidate) CONTINUES(candidate, site_copy)
#endif
#ifdef NO_COMPARISON
#define ACCEPTS(candidate) true
#else
#define ACCEPTS(candidate) CONTINUES(candidate, catalog[STANDBY])
#endif
#if defined(SERVE_BEFORE_REGISTRATION) || defined(NO_STANDBY)
#define IS_VERIFIED(candidate) true
#else
#define IS_VERIFIED(candidate) (!IS_RECOVERY(candidate) || site_copy.history == candidate)
#endif
#define SERVES(candidate) (candidate != NONE && HAS_MAJORITY(candidate) && MAY_LEAD(candidate) && IS_VERIFIED(candidate))
#define ARE_TWO_OWNERS(first, second) (joined[first] != joined[second] && SERVES(joined[first]) && SERVES(joined[second]))

#ifdef NO_LOG_CHECK
#define GRANTS(voter) true
#else
#define GRANTS(voter) (!HAS(quorum, voter) || disk[voter] == NONE || HAS(lineage[disk[node]], disk[voter]))
#endif
#if defined(NO_STANDBY) && !defined(SILENT_MEMBER)
#define HAS_REQUIRED_ANSWERS (quorum == ALL_NODES)
#else
#define HAS_REQUIRED_ANSWERS true
#endif
#ifdef MAJORITY_REPLACES
#define MAY_REPLACE IS_MAJORITY(quorum, site_copy.history)
#else
#define MAY_REPLACE ((voters[site_copy.history] & ~quorum) == 0)
#endif
#define HOLDS_PROTECTED(voter) (HAS(voters[protected_history], voter) && HAS(lineage[disk[voter]], protected_history))

#ifdef FALSE_ATTESTATION
#define ARE_STOPPED(mask) true
#else
#define ARE_STOPPED(mask) ((running_nodes & (mask)) == 0)
#endif

inline merge_entry(target, source) {
  if
  :: source.number >= target.number -> target.history = source.history; target.number = source.number
  :: else
  fi
}

inline clear_entry(entry) {
  entry.history = NONE;
  entry.number = 0
}

inline join_history(member, joined_history) {
  disk[member] = joined_history;
  joined[member] = joined_history;
  old_disks[member] = (old_disk_count < MAX_OLD_DISKS -> old_disks[member] | BIT(joined_history) : old_disks[member])
}

inline start_history(members, new_voters) {
  history_count++;
  lineage[history_count] = lineage[disk[node]] | BIT(history_count);
  voters[history_count] = new_voters;
  register_number[history_count] =
      (site_copy.number > register_number[disk[node]] -> site_copy.number : register_number[disk[node]]);
  for (other : 0 .. NODE_COUNT - 1) {
    if
    :: HAS(members, other) -> join_history(other, history_count)
    :: else
    fi
  }
  confirmed_nodes = confirmed_nodes | members
}

inline confirm_node() {
  confirmed_nodes = confirmed_nodes | BIT(node)
}

inline run_stopped_node() {
  if
  :: pending_recovery == NONE -> running_nodes = running_nodes | BIT(node)
  :: old_disk_count < MAX_OLD_DISKS ->
    select (other : 0 .. MAX_HISTORY);
    if
    :: other == NONE || HAS(old_disks[node], other) -> disk[node] = other; old_disk_count++
    :: else
    fi
  :: else
  fi
}

inline stop_node() {
  running_nodes = running_nodes & ~BIT(node);
  confirmed_nodes = confirmed_nodes & ~BIT(node);
  joined[node] = NONE;
  pending_recovery = NONE;
  if
  :: confirmed_nodes == 0 -> clear_entry(site_copy)
  :: else
  fi
}

inline run_unconfirmed_node() {
  if
  :: stop_node()
  :: confirmed_nodes != 0 -> confirm_node()
  /* The standby is confirmed, or every site has answered and none knows more. */
  :: !knows_takeover[STANDBY] -> merge_entry(site_copy, catalog[STANDBY]); confirm_node()
#ifdef NO_FENCE
  :: confirm_node()
#endif
#ifdef ANY_SITE_CONFIRMS
  :: !knows_takeover[C] -> merge_entry(site_copy, catalog[STANDBY]); confirm_node()
#endif
#ifdef UNCONFIRMED_STANDBY_CONFIRMS
  :: has_former_b -> merge_entry(site_copy, catalog[B]); confirm_node()
#endif
#ifdef UNCONFIRMED_PEER_CONFIRMS
  :: running_nodes != BIT(node) -> confirm_node()
#endif
  fi
}

inline run_election() {
  if
  :: quorum = ALL_NODES
  :: quorum = ALL_NODES & ~BIT((node + 1) % NODE_COUNT)
  :: quorum = ALL_NODES & ~BIT((node + 2) % NODE_COUNT)
  fi;
  if
  :: (quorum & ~running_nodes) == 0 && IS_MAJORITY(quorum, disk[node]) && HAS_REQUIRED_ANSWERS &&
      GRANTS(0) && GRANTS(1) && GRANTS(2) && (MAY_LEAD(disk[node]) || MAY_REPLACE) ->
    if
    :: protected_history != NONE && !HAS(lineage[disk[node]], protected_history) ->
      assert(!HOLDS_PROTECTED(0) && !HOLDS_PROTECTED(1) && !HOLDS_PROTECTED(2));
      protected_history = NONE
    :: else
    fi;
    start_history(quorum, ALL_NODES)
  :: else
  fi
}

inline run_confirmed_node() {
  if
  :: stop_node()
  :: history_count < MAX_HISTORY && disk[node] != NONE -> run_election()
  :: history_count < MAX_HISTORY && disk[node] != NONE && ARE_STOPPED(~BIT(node)) ->
    start_history(BIT(node), BIT(node));
    pending_recovery = history_count;
    protected_history = NONE
  :: SERVES(history_count) -> join_history(node, history_count)
  fi
}

inline deliver_claim() {
  select (other : 1 .. MAX_HISTORY);
  if
  :: other <= history_count && other != catalog[STANDBY].history && catalog[STANDBY].number < 2 * MAX_HISTORY && ACCEPTS(other) ->
    catalog[STANDBY].history = other;
#ifndef NO_INCREMENT
    catalog[STANDBY].number++;
#endif
  :: else
  fi
}

inline copy_register(target, source) {
#ifdef NO_REGISTER_COPY
  skip
#else
  merge_entry(catalog[target], catalog[source])
#endif
}

inline run_other_sites() {
  if
  :: deliver_claim()
  :: confirmed_nodes != 0 -> merge_entry(site_copy, catalog[STANDBY])
#ifdef SITE_CHANGES
  :: !is_taken_over && ARE_STOPPED(ALL_NODES) -> is_taken_over = true; knows_takeover[STANDBY] = true
  /* C takes over B, and A too if B hosted it. */
  :: !has_former_b -> has_former_b = true; is_b_hosted = true; knows_takeover[C] = is_taken_over; copy_register(C, B)
  /* B moves to new nodes. The command reads the map of the standby of B. */
  :: is_b_hosted ->
    is_b_hosted = false;
#ifndef MOVE_WITHOUT_STANDBY
    knows_takeover[B] = knows_takeover[C];
#endif
    clear_entry(catalog[B]);
    copy_register(B, C)
#endif
  fi
}

inline check_owners() {
  assert(!ARE_TWO_OWNERS(0, 1) && !ARE_TWO_OWNERS(0, 2) && !ARE_TWO_OWNERS(1, 2));
  for (node : 0 .. NODE_COUNT - 1) {
    if
    :: SERVES(joined[node]) ->
      assert(!is_taken_over);
      pending_recovery = NONE;
      protected_history =
          (site_copy.history == joined[node] || IS_RECOVERY(joined[node]) -> joined[node] : protected_history)
    :: else
    fi
  }
}

active proctype run_cluster() {
  byte node, other, quorum;
  d_step {
    lineage[1] = BIT(1);
    voters[1] = ALL_NODES;
#ifndef NO_STANDBY
    catalog[B].history = 1;
    catalog[B].number = 1;
#endif
    for (node : 0 .. NODE_COUNT - 1) {
      disk[node] = 1;
      old_disks[node] = BIT(1)
    }
    node = 0
  }
  do
  :: atomic {
    select (node : 0 .. NODE_COUNT);
    if
#ifndef NO_STANDBY
    :: node == NODE_COUNT -> run_other_sites()
#else
    :: node == NODE_COUNT
#endif
    :: node < NODE_COUNT && !HAS(running_nodes, node) -> run_stopped_node()
    :: HAS(running_nodes & ~confirmed_nodes, node) -> run_unconfirmed_node()
    :: HAS(confirmed_nodes, node) -> run_confirmed_node()
    fi;
    check_owners();
    node = 0;
    other = 0;
    quorum = 0
  }
  od
}
