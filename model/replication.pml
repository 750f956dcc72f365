/*
 * Safety of one replicated group: election, commit, the join barrier, snapshots, membership changes
 * and tombstones, under restarts from intact, old and empty disks. model/check sets the bounds.
 *
 * Abstractions
 * - Entries form one tree, and a log is its last entry. That is Raft's log matching property, which
 *   follows from the assertion that a term has one leader.
 * - Every entry is a configuration. A command would only repeat its parent's.
 * - A request is delivered in the step that sends it, but any prefix of a log may be sent. A
 *   response stays in the requester's tables after the responder restarts, which covers its delay.
 * - Timeouts and pre-votes only restrict when a step happens, so any step may happen at any time.
 * - An old disk is any entry up to the node's term, with that entry's term and no vote.
 * - Only the order of terms matters, so a candidate takes the next one and never jumps to the clock.
 * - A node is one process. The code's checks of addresses and of replaced incarnations, and the
 *   votes that it needs from former voters, only remove quorums.
 * - Forced recoveries and rollbacks of several disks are outside the fault assumption.
 *
 * Fault assumption: after an old or empty disk, no other node gets one until that node has joined.
 */

#ifndef MEMBERSHIP
#define MEMBERSHIP 0
#endif
#ifndef SNAPSHOTS
#define SNAPSHOTS 0
#endif

/* The round rule only removes quorums, so the cases that are safe without it omit its state. */
#if !defined(NO_ROUND_RULE) && (MEMBERSHIP || VOTER_COUNT > 3) && MAX_RESTARTS > 1
#define ROUND_RULE 1
#else
#define ROUND_RULE 0
#endif

#define BIT(number) (1 << (number))
#define HAS(mask, number) (((mask) & BIT(number)) != 0)
#define COUNT(mask) \
  (((mask) & 1) + ((mask) >> 1 & 1) + ((mask) >> 2 & 1) + ((mask) >> 3 & 1) + ((mask) >> 4 & 1))
#define IS_MAJORITY(mask, voters) (2 * COUNT((mask) & (voters)) > COUNT(voters))

/* Entry 0 is the empty log without a configuration; entry 1 holds the initial voters. */
#define EMPTY_LOG 0
#define INITIAL_ENTRY 1
#define CONTAINS(last, entry) HAS(entries[last].ancestors, entry)
/* Within a term, a later entry has a higher number. */
#define IS_AFTER(left, right) \
  (entries[left].term > entries[right].term \
   || (entries[left].term == entries[right].term && (left) > (right)))

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

typedef Entry {
  unsigned term : 3;
  unsigned ancestors : 9; /* includes the entry itself */
  unsigned voters : 5;
  unsigned leaving : 5;   /* a voter that counts toward extended quorums only */
  unsigned members : 5;   /* voters and learners */
  unsigned named : 5      /* the nodes whose current incarnation the entry names */
}

typedef Node {
  /* On disk. */
  unsigned term : 3;
  unsigned voted : 1;
  unsigned last : 4;
  unsigned snapshot : 4;
  unsigned tombstone : 4;
  /* In memory. */
  unsigned role : 2;
  unsigned commit : 4;
  /* The responses to a candidate or leader, and the barrier states that they carried. */
  unsigned votes : 5;
  unsigned known : 5;    /* the unjoined nodes whose incarnation was known at the round's start */
  unsigned in_round : 5; /* the responses that count toward a quorum with unjoined voters */
  unsigned seen_joined : 5;
  unsigned seen_empty : 5
}

Entry entries[MAX_ENTRY + 1];
Node nodes[NODE_COUNT];
byte match[NODE_COUNT * NODE_COUNT];
byte last_entry;
byte joined;        /* the nodes that have passed the barrier */
byte started_empty; /* the nodes that started without a configuration and have not joined */

/* Bookkeeping of the checker. */
byte restart_count;
byte regressed;     /* the node with an old or empty disk that has not joined since */
byte led_terms;
byte committed;

/* The parameters of one step; 0 between steps. */
byte self, peer, entry;
hidden byte other, acknowledged, value;

#define SELF nodes[self]
#define PEER nodes[peer]
#define VOTERS entries[SELF.last].voters
#define LEAVING entries[SELF.last].leaving
#define MEMBERS entries[SELF.last].members
#define MATCH(member) match[self * NODE_COUNT + (member)]

#ifdef SMALL_EXTENDED_QUORUM
#define EXTENDED_QUORUM_SIZE (COUNT(VOTERS) / 2 + 1)
#else
#define EXTENDED_QUORUM_SIZE (COUNT(VOTERS) < 3 -> COUNT(VOTERS) : COUNT(VOTERS) / 2 + 2)
#endif

/* JoinBarrier.getExtendedQuorumValue. It also needs each learner in everyone. */
#define IN_ROUND(mask) (ROUND_RULE -> (mask) & SELF.in_round : (mask))
#define IS_EXTENDED_QUORUM(mask, everyone) \
  (COUNT(IN_ROUND(mask) & VOTERS) >= EXTENDED_QUORUM_SIZE \
   && ((everyone) & ~VOTERS & ~IN_ROUND(mask)) == 0 \
   && COUNT(IN_ROUND(mask) & VOTERS & ~SELF.seen_empty) > (COUNT(VOTERS) < 3 -> 0 : COUNT(VOTERS) / 2))

/* JoinBarrier.getAgreedValue, with the members that an extended quorum needs. */
#ifdef NO_BARRIER
#define IS_QUORUM(mask, everyone) IS_MAJORITY(mask, VOTERS)
#else
#define IS_QUORUM(mask, everyone) \
  (IS_MAJORITY((mask) & SELF.seen_joined, VOTERS & ~LEAVING) || IS_EXTENDED_QUORUM(mask, everyone))
#endif

/* JoinBarrier.getRequiredLearners. */
#ifdef NO_LEARNER_VOTE
#define ELECTORS VOTERS
#else
#define ELECTORS (COUNT(VOTERS) < 3 -> MEMBERS : VOTERS)
#endif

#ifdef COUNT_EARLIER_TERM
#define CAN_COMMIT(entry) true
#else
#define CAN_COMMIT(entry) (entries[entry].term == SELF.term)
#endif

#define PEER_ACCEPTS_REQUEST \
  (self != peer && HAS(MEMBERS, peer) && SELF.term >= PEER.term \
   && (PEER.tombstone == EMPTY_LOG || IS_AFTER(SELF.last, PEER.tombstone)))

#define SET_BIT(mask, number, condition) \
  mask = ((condition) -> (mask) | BIT(number) : (mask) & ~BIT(number))

inline become_follower(node) {
  nodes[node].role = FOLLOWER;
  nodes[node].commit = (SNAPSHOTS -> nodes[node].commit : EMPTY_LOG);
  nodes[node].votes = 0;
  nodes[node].known = 0;
  nodes[node].in_round = 0;
  nodes[node].seen_joined = 0;
  nodes[node].seen_empty = 0;
  for (other : 0 .. NODE_COUNT - 1) { match[node * NODE_COUNT + other] = EMPTY_LOG }
}

inline adopt_term() {
  if
  :: SELF.term > PEER.term -> PEER.term = SELF.term; PEER.voted = 0
  :: else
  fi;
  become_follower(peer)
}

inline record_response(member) {
  SET_BIT(SELF.in_round, member, ROUND_RULE && HAS(joined | SELF.known, member));
  SET_BIT(SELF.seen_joined, member, HAS(joined, member));
  SET_BIT(SELF.seen_empty, member, HAS(started_empty, member))
}

/* QuorumRound. The requester has seen every running incarnation, which is the earliest possible. */
inline begin_round() {
  SELF.known = (ROUND_RULE -> (BIT(NODE_COUNT) - 1) & ~joined : 0);
  SELF.in_round = 0;
  record_response(self)
}

inline forget_incarnation(node) {
  for (other : 0 .. NODE_COUNT - 1) { nodes[other].known = nodes[other].known & ~BIT(node) }
  for (other : 1 .. MAX_ENTRY) { entries[other].named = entries[other].named & ~BIT(node) }
}

inline mark_joined(node) {
  forget_incarnation(node);
  joined = joined | BIT(node);
  started_empty = started_empty & ~BIT(node);
  regressed = regressed & ~BIT(node)
}

/* A follower's commit index is stored only for snapshots, which saves states. */
inline commit_up_to(node, new_commit) {
  if
  :: (SNAPSHOTS || nodes[node].role == LEADER) && CONTAINS(new_commit, nodes[node].commit) ->
    nodes[node].commit = new_commit
  :: else
  fi;
  if
  :: HAS(entries[new_commit].named, node) -> mark_joined(node)
  :: else
  fi
}

/* The new entry names the current incarnation of every member, which is the earliest possible. */
inline append_entry(new_voters, new_leaving, new_members) {
  last_entry++;
  entries[last_entry].term = SELF.term;
  entries[last_entry].ancestors = entries[SELF.last].ancestors | BIT(last_entry);
  entries[last_entry].voters = new_voters;
  entries[last_entry].leaving = new_leaving;
  entries[last_entry].members = new_members;
  entries[last_entry].named = entries[last_entry].members & ~joined;
  SELF.last = last_entry;
  MATCH(self) = last_entry
}

/* No entry names the new incarnation, but the responses of the old one remain. */
inline start_incarnation() {
  become_follower(self);
  forget_incarnation(self);
  SELF.commit = SELF.snapshot;
  joined = joined & ~BIT(self);
  SET_BIT(started_empty, self, SELF.last == EMPTY_LOG)
}

/* A leader can campaign too, because it may step down at any time. */
inline campaign() {
  d_step {
    SELF.term < MAX_TERM && HAS(VOTERS, self) && last_entry < MAX_ENTRY ->
    become_follower(self);
    SELF.role = CANDIDATE;
    SELF.term++;
    SELF.voted = 1;
    SELF.votes = BIT(self);
    begin_round()
  }
}

/* A candidate may concede: it gives up, and grants the vote that it had given to itself. */
inline request_vote() {
  d_step {
    SELF.role == CANDIDATE && PEER_ACCEPTS_REQUEST &&
    (SELF.term > PEER.term || !PEER.voted || PEER.role == CANDIDATE) &&
    !IS_AFTER(PEER.last, SELF.last) ->
    adopt_term();
    PEER.voted = 1;
    SELF.votes = SELF.votes | BIT(peer);
    record_response(peer)
  }
}

inline win_election() {
  d_step {
    SELF.role == CANDIDATE && last_entry < MAX_ENTRY && IS_QUORUM(SELF.votes, ELECTORS) ->
    assert(!HAS(led_terms, SELF.term));
    led_terms = led_terms | BIT(SELF.term);
#ifdef JOIN_AT_ELECTION
    joined = joined | SELF.votes;
    SELF.seen_joined = SELF.seen_joined | SELF.votes;
#endif
    SELF.role = LEADER;
    SELF.votes = 0;
    append_entry(VOTERS, LEAVING, MEMBERS)
  }
}

inline append_command_or_join() {
  d_step { SELF.role == LEADER && last_entry < MAX_ENTRY -> append_entry(VOTERS, LEAVING, MEMBERS) }
}

#ifdef NO_LEAVING_STEP
#define MUST_LEAVE_FIRST false
#else
#define MUST_LEAVE_FIRST (COUNT(VOTERS) == 3 && LEAVING == 0)
#endif

/* The next step of MembershipChange for peer; peer == self cancels a leaving voter's removal. */
inline change_membership() {
  d_step {
    MEMBERSHIP && SELF.role == LEADER && last_entry < MAX_ENTRY && SELF.commit == SELF.last &&
    (self == peer -> LEAVING != 0 :
     (!HAS(MEMBERS, peer) || HAS(LEAVING, peer) ||
      (LEAVING == 0 && (!HAS(VOTERS, peer) || COUNT(VOTERS) > 2)))) ->
    if
    :: self == peer -> append_entry(VOTERS, 0, MEMBERS)
    :: !HAS(MEMBERS, peer) -> append_entry(VOTERS, LEAVING, MEMBERS | BIT(peer))
    :: HAS(MEMBERS & ~VOTERS, peer) -> append_entry(VOTERS | BIT(peer), 0, MEMBERS)
    :: self != peer && HAS(VOTERS, peer) && MUST_LEAVE_FIRST ->
      append_entry(VOTERS, BIT(peer), MEMBERS)
    :: else -> append_entry(VOTERS & ~BIT(peer), 0, MEMBERS & ~BIT(peer))
    fi
  }
}

/* A voter without a replacement becomes a learner, and keeps its log. */
inline demote_voter() {
  d_step {
    MEMBERSHIP && SELF.role == LEADER && last_entry < MAX_ENTRY && SELF.commit == SELF.last &&
    self != peer && HAS(VOTERS, peer) && COUNT(VOTERS) > 3 ->
    append_entry(VOTERS & ~BIT(peer), 0, MEMBERS)
  }
}

/* Sends the log up to entry. A peer that lacks the leader's snapshot installs that first. */
inline replicate() {
  d_step {
    SELF.role == LEADER && PEER_ACCEPTS_REQUEST && CONTAINS(SELF.last, entry) &&
    CONTAINS(entry, SELF.snapshot) && (HAS(VOTERS, peer) || CONTAINS(SELF.commit, entry)) &&
    (!CONTAINS(PEER.last, entry) || entry == (HAS(VOTERS, peer) -> SELF.last : SELF.commit)) ->
    adopt_term();
    if
    :: !CONTAINS(PEER.last, SELF.snapshot) ->
      assert(CONTAINS(SELF.snapshot, PEER.commit));
      PEER.snapshot = SELF.snapshot
    :: else
    fi;
    if
    :: !CONTAINS(PEER.last, entry) -> assert(CONTAINS(entry, PEER.commit)); PEER.last = entry
    :: else
    fi;
    value = (CONTAINS(entry, SELF.commit) -> SELF.commit : entry);
    commit_up_to(peer, value);
    MATCH(peer) = (CAN_COMMIT(entry) -> entry : EMPTY_LOG);
    record_response(peer)
  }
}

inline advance_commit() {
  d_step {
    SELF.role == LEADER && CAN_COMMIT(entry) &&
    CONTAINS(SELF.last, entry) && !CONTAINS(SELF.commit, entry) ->
    acknowledged = 0;
    for (other : 0 .. NODE_COUNT - 1) { SET_BIT(acknowledged, other, CONTAINS(MATCH(other), entry)) }
    if
    :: IS_QUORUM(acknowledged, VOTERS) ->
      assert(CONTAINS(entry, committed) || CONTAINS(committed, entry));
      committed = (CONTAINS(entry, committed) -> entry : committed);
      commit_up_to(self, entry);
      record_response(self)
    :: else
    fi
  }
}

inline save_snapshot() {
  d_step { SNAPSHOTS && SELF.snapshot != SELF.commit -> SELF.snapshot = SELF.commit }
}

/* Some member or tombstone tells self that a committed entry excludes it. */
inline remove_replica() {
  d_step {
    MEMBERSHIP && SELF.last != EMPTY_LOG && CONTAINS(committed, entry) &&
    !HAS(entries[entry].members, self) && !IS_AFTER(SELF.last, entry) ->
#ifndef NO_TOMBSTONE
    SELF.tombstone = entry;
#endif
    SELF.last = EMPTY_LOG;
    SELF.snapshot = EMPTY_LOG;
    start_incarnation()
  }
}

/* A leader sends before it syncs, so it can lose the uncommitted entries of its term. */
inline restart_with_intact_disk() {
  d_step {
    restart_count < MAX_RESTARTS &&
    (entry == SELF.last ||
        (SELF.role == LEADER && CONTAINS(SELF.last, entry) && CONTAINS(entry, SELF.commit) &&
            entry < SELF.last && entries[entry + 1].term == SELF.term)) ->
    restart_count++;
    SELF.last = entry;
    start_incarnation()
  }
}

inline restart_with_old_disk() {
  d_step {
    restart_count < MAX_RESTARTS && (regressed & ~BIT(self)) == 0 &&
    entries[entry].term <= SELF.term ->
    restart_count++;
    regressed = BIT(self);
    SELF.term = entries[entry].term;
    SELF.voted = 0;
    SELF.last = entry;
    SELF.snapshot = EMPTY_LOG;
    SELF.tombstone = EMPTY_LOG;
    start_incarnation()
  }
}

inline choose_up_to(variable, maximum) {
  do
  :: variable < maximum -> variable++
  :: break
  od
}

active proctype group() {
  d_step {
    last_entry = INITIAL_ENTRY;
    entries[EMPTY_LOG].ancestors = BIT(EMPTY_LOG);
    entries[INITIAL_ENTRY].ancestors = BIT(EMPTY_LOG) | BIT(INITIAL_ENTRY);
    entries[INITIAL_ENTRY].voters = BIT(VOTER_COUNT) - 1;
    entries[INITIAL_ENTRY].members = BIT(VOTER_COUNT) - 1;
    started_empty = BIT(NODE_COUNT) - BIT(VOTER_COUNT);
    for (other : 0 .. VOTER_COUNT - 1) { nodes[other].last = INITIAL_ENTRY }
#ifndef CREATION
    /* Node 0 leads term 1, and every voter has joined. */
    entries[INITIAL_ENTRY].term = 1;
    joined = BIT(VOTER_COUNT) - 1;
    led_terms = BIT(1);
    committed = INITIAL_ENTRY;
    for (other : 0 .. VOTER_COUNT - 1) {
      nodes[other].term = 1;
      nodes[other].voted = 1
    }
    nodes[0].role = LEADER;
    nodes[0].in_round = (ROUND_RULE -> BIT(0) : 0);
    nodes[0].known = (ROUND_RULE -> started_empty : 0);
    nodes[0].commit = INITIAL_ENTRY;
    nodes[0].seen_joined = joined;
#endif
#ifdef REPLACEMENT
    /* The voters 0 and 1 have added node 2, and node 1 is leaving: entries 2 to 4, all committed. */
    joined = 7;
    started_empty = 0;
    append_entry(3, 0, 7);
    append_entry(7, 0, 7);
    append_entry(7, BIT(1), 7);
    committed = last_entry;
    for (other : 0 .. 2) {
      nodes[other].term = 1;
      nodes[other].last = last_entry
    }
    nodes[0].commit = last_entry;
    nodes[0].seen_joined = joined;
#endif
    skip
  }
  /* Each prefix leads to a candidate that is paused. The search continues from there. */
#ifdef LEAVING_CANDIDATE
  atomic {
    self = 0; peer = 2; change_membership();
    entry = 2; replicate();
    self = 2; campaign();
    peer = 1; request_vote();
    self = 1; restart_with_old_disk();
    self = 0; peer = 0; entry = 0
  }
#endif
#ifdef PROMOTED_CANDIDATE
  atomic {
    self = 0; peer = 3; change_membership();
    entry = 2; peer = 1; replicate();
    peer = 2; replicate();
    advance_commit();
    peer = 3; replicate();
    change_membership();
    entry = 3; replicate();
    self = 3; campaign();
    peer = 0; request_vote();
    self = 1; campaign();
    peer = 2; request_vote();
    self = 2; entry = 2; restart_with_old_disk();
    self = 1; win_election();
    self = 0; peer = 0; entry = 0
  }
#endif
#ifdef RIVAL_CANDIDATE
  atomic {
    self = 4; campaign();
    peer = 3; request_vote();
    self = 0; campaign();
    peer = 1; request_vote();
    peer = 2; request_vote();
    win_election();
    self = 1; entry = 1; restart_with_old_disk();
    self = 4; peer = 1; request_vote();
    self = 0; peer = 0; entry = 0
  }
#endif
  do
  :: atomic {
      choose_up_to(self, NODE_COUNT - 1);
      if
      :: campaign()
      :: win_election()
      :: append_command_or_join()
      :: save_snapshot()
      :: d_step { ROUND_RULE && SELF.role == LEADER && restart_count > 0 -> begin_round() }
      :: SELF.role != FOLLOWER ->
        choose_up_to(peer, NODE_COUNT - 1);
        if
        :: request_vote()
        :: change_membership()
        :: demote_voter()
        :: SELF.role == LEADER ->
          choose_up_to(entry, last_entry);
          if
          :: replicate()
          :: peer == self -> if :: advance_commit() :: else fi
          :: else
          fi
        :: else
        fi
      :: restart_count < MAX_RESTARTS || MEMBERSHIP ->
        choose_up_to(entry, last_entry);
        if
        :: remove_replica()
        :: restart_with_intact_disk()
        :: restart_with_old_disk()
        :: else
        fi
      :: else
      fi;
      d_step { self = 0; peer = 0; entry = 0 }
    }
  od
}
