/* One placement group: replication (S4), peering (S7, S8), reads (S9), membership change (S13)
 * and untrusted disks (S14, S15). README.md explains the abstractions;
 * `check` sets the bounds and the WEAK_* switches.
 *
 * A set of nodes is a bit mask. So is a log: bit 3 * i is the activation entry of interval i, and
 * the next two bits are its writes. The log with the highest last version is the largest number. */

#define NODE_COUNT (3 + CHANGES)
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) & BIT(n)) != 0)
#define SIZE(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define LOWEST(bits) ((bits) & ~((bits) - 1))
#define IS_SUBSET(a, b) (((a) & ~(b)) == 0)
#define ACTIVATION(i) BIT(3 * (i))
#define ALL_WRITES 3510 /* 110110110110 in binary. */
#define INITIAL_MEMBERS 7
#define SPARE 3
#define NO_NODE 4

/* The monitors' history of the group's record. */
byte newest;
byte primary[INTERVALS];
byte members[INTERVALS];
byte next_members[INTERVALS];
byte retired;
byte down;          /* At most one node. */
byte down_interval; /* The interval in which it was marked. */
byte behind;        /* The monitors know a later position than the node's disk has. */
short stop_record[NODE_COUNT]; /* The log of a verified replica that stopped in order, or 0. */

/* What each interval's primary has sent. It stays deliverable forever. */
short sent[INTERVALS];
short appended_after_down;

/* Replicas. */
byte known[NODE_COUNT]; /* The interval in the node's map. */
short entries[NODE_COUNT];
short catch_up_target[NODE_COUNT];
byte verified;
byte rolled_back;
byte sees_down;
byte stopped; /* In order, and not booted again yet. */
byte wiped;

/* One read. It holds the first of its two replies, and ends with the second. */
short required_log; /* What was committed when it began; 0 before that. */
byte witness = NO_NODE;
byte witness_interval;
short witness_log;
short answered_log; /* 0 without an answer. */
byte answered_interval;
byte named_witnesses;

/* The memory of a node while it is the primary of the interval that it knows. */
#define NOT_PRIMARY 0
#define PEERING 1
#define ACTIVATING 2
#define ACTIVE 3
typedef Primary {
  byte phase;
  byte replied;
  byte replied_verified;
  byte replied_rolled_back;
  byte replied_after_down; /* Their log has an entry that was appended after the down mark. */
  short best_log;
  byte acknowledged[3];
}
Primary role[NODE_COUNT];

/* Known only to the checker. */
short committed;
byte damaged; /* Rolled back and not caught up, or retired and not replaced. */
byte write_count;
byte restart_count;
hidden int entry, prefix, other;

#define VOTERS(i) (members[i] | next_members[i])
#define IS_MAJORITY(set, of) (SIZE((set) & (of)) >= 2)
#define IS_QUORUM(set, i) \
  (IS_MAJORITY(set, members[i]) && (next_members[i] == 0 || IS_MAJORITY(set, next_members[i])))

/* In the node process: this node, its interval, and that interval's primary. */
#define I known[n]
#define P primary[I]
#ifdef WEAK_ACKNOWLEDGE_AFTER_STOP
#define IS_RUNNING (!HAS(wiped, n))
#else
#define IS_RUNNING (!HAS(wiped | stopped, n))
#endif
#define IS_PRIMARY_RUNNING (known[P] == I && role[P].phase != NOT_PRIMARY)
#define IS_ADDRESSED (IS_PRIMARY_RUNNING && !(HAS(sees_down, P) && HAS(down, n)))
#define DELIVERABLE(i) (HAS(down, n) -> sent[i] & ~appended_after_down : sent[i])

/* S15, for one member set. */
#define REPLIED(set) (role[n].replied & (set))
#define ABSENT(set) ((set) & ~role[n].replied)
#define UNVERIFIED(set) (REPLIED(set) & ~role[n].replied_verified)
#define OTHER_REPLIERS(set) \
  (SIZE(UNVERIFIED(set)) == 2 -> REPLIED(set) : REPLIED(set) & ~UNVERIFIED(set))
#define IS_ABSENT_DOWN(set) (HAS(sees_down, n) && ABSENT(set) == down)
#ifdef WEAK_DOWN_WITHOUT_ENTRY
#define EXCEPTION_B(set) IS_ABSENT_DOWN(set)
#else
#define EXCEPTION_B(set) \
  (IS_ABSENT_DOWN(set) && IS_SUBSET(OTHER_REPLIERS(set), role[n].replied_after_down))
#endif
#ifdef WEAK_LONG_DOWN
#define IS_TIMED_OUT(set) (IS_ABSENT_DOWN(set) && (role[n].replied_rolled_back & (set)) == 0)
#else
#define IS_TIMED_OUT(set) 0
#endif
/* A member that replied may have been retired since, unknown to this primary. */
#ifdef WEAK_OUTVOTE_DAMAGE
#define DAMAGED(set) 0
#elif defined(WEAK_RETIRED_IS_INTACT)
#define DAMAGED(set) (role[n].replied_rolled_back & (set))
#else
#define DAMAGED(set) ((role[n].replied_rolled_back & (set)) | (retired & ABSENT(set)))
#endif
#ifdef WEAK_ONE_REPLY
#define IS_PEERED(set) (REPLIED(set) != 0)
#else
#define IS_PEERED(set) \
  (SIZE(DAMAGED(set)) < 2 && \
   (ABSENT(set) == 0 || IS_MAJORITY(role[n].replied_verified, set) || \
    (SIZE(REPLIED(set)) == 2 && \
     (IS_SUBSET(ABSENT(set), retired) || EXCEPTION_B(set) || IS_TIMED_OUT(set)))))
#endif

/* S9. A read waits for the writes in the primary's log. */
#define IS_READABLE (role[n].phase == ACTIVE && IS_SUBSET(sent[I] & ALL_WRITES, committed))
/* A node that confirms the interval after a request's arrival had not left it at that arrival. */
#define MAY_CONFIRM(m) (known[m] <= I && !HAS(wiped, m) -> BIT(m) : 0)
#define IS_CONFIRMED \
  IS_QUORUM(MAY_CONFIRM(0) | MAY_CONFIRM(1) | MAY_CONFIRM(2) | MAY_CONFIRM(NODE_COUNT - 1), I)
#ifdef WEAK_WITNESS_DURING_MOVE
#define WITNESSES (members[I] & ~BIT(n))
#else
#define WITNESSES (next_members[I] == 0 -> members[I] & ~BIT(n) : 0)
#endif
#ifdef WEAK_WITNESS_OF_ANY_INTERVAL
#define AGREES(interval, log, answer_interval, answer_log) true
#elif defined(WEAK_WITNESS_COMPARES_VERSIONS)
#define AGREES(interval, log, answer_interval, answer_log) (((log) ^ (answer_log)) & ALL_WRITES) == 0
#else
#define AGREES(interval, log, answer_interval, answer_log) ((interval) <= (answer_interval))
#endif
#ifdef WEAK_EARLIER_WITNESS
#define MAY_WITNESS true
#else
#define MAY_WITNESS (required_log != 0)
#endif

inline clear_replies() {
  role[n].replied_verified = 0;
  role[n].replied_rolled_back = 0;
  role[n].replied_after_down = 0;
  role[n].best_log = 0
}

inline leave_interval() {
  clear_replies();
  role[n].replied = 0;
  role[n].phase = NOT_PRIMARY;
  role[n].acknowledged[0] = 0;
  role[n].acknowledged[1] = 0;
  role[n].acknowledged[2] = 0;
  catch_up_target[n] = 0
}

/* Erases the records that no node can act on any more, which merges equivalent states. */
inline erase_old_intervals() {
  prefix = newest;
  for (other : 0 .. NODE_COUNT - 1) {
    prefix = (!HAS(wiped, other) && known[other] < prefix -> known[other] : prefix)
  };
  for (other : 0 .. prefix - 1) {
    primary[other] = 0;
    members[other] = 0;
    next_members[other] = 0;
    sent[other] = (DISK_FAULTS && restart_count < RESTARTS -> sent[other] : 0)
  };
  skip
}

inline append_entry(bit_value) {
  entry = bit_value;
  sent[I] = sent[I] | entry;
  if
  :: HAS(sees_down, n) -> appended_after_down = appended_after_down | entry
  :: else
  fi
}

/* Accepts the next entry, dropping conflicting ones, and delivers the acknowledgement. */
inline accept_entry() {
  entry = LOWEST(sent[I] & ~entries[n]);
  entries[n] = (entries[n] & sent[I]) | entry;
  prefix = entries[n];
  if
  :: IS_PRIMARY_RUNNING && entry >= ACTIVATION(I) && (entry & committed) == 0 ->
    other = entry >> (3 * I + 1);
    role[P].acknowledged[other] = role[P].acknowledged[other] | BIT(n);
    if
    :: IS_QUORUM(role[P].acknowledged[other], I) ->
      /* P1 and P3: all committed entries lie on one log. */
      assert(IS_SUBSET(committed, prefix) || IS_SUBSET(prefix, committed));
      committed = committed | prefix;
      role[P].acknowledged[other] = 0;
      role[P].phase = ACTIVE
    :: else
    fi
  :: else
  fi
}

inline reply_to_query() {
  role[P].replied = role[P].replied | BIT(n);
  role[P].replied_verified = role[P].replied_verified | (verified & BIT(n));
  role[P].replied_rolled_back = role[P].replied_rolled_back | (rolled_back & BIT(n));
  if
  :: (entries[n] & appended_after_down) != 0 ->
    role[P].replied_after_down = role[P].replied_after_down | BIT(n)
  :: else
  fi;
  if
  :: entries[n] > role[P].best_log -> role[P].best_log = entries[n]
  :: else
  fi
}

inline activate() {
  sent[I] = role[n].best_log;
  append_entry(ACTIVATION(I));
  clear_replies();
  role[n].replied = 0;
  role[n].phase = ACTIVATING
}

#ifdef WEAK_IGNORE_STOP_POSITION
#define MATCHES_STOP_RECORD (stop_record[n] != 0)
#else
#define MATCHES_STOP_RECORD (stop_record[n] != 0 && stop_record[n] == entries[n] && !HAS(behind, n))
#endif

/* S3: the new process applies the newest map, and is primary only of a later interval. S14: it is
 * verified only by a stop record, which this boot deletes. */
inline restart_node() {
  restart_count++;
  leave_interval();
  known[n] = newest;
  stopped = stopped & ~BIT(n);
  sees_down = sees_down | (down != 0 -> BIT(n) : 0);
#ifndef WEAK_TRUST_RESTARTED_DISK
  verified = (MATCHES_STOP_RECORD -> verified | BIT(n) : verified & ~BIT(n));
#endif
#ifndef WEAK_KEEP_STOP_RECORD
  stop_record[n] = 0;
#endif
  rolled_back = rolled_back | (behind & BIT(n));
  behind = behind & ~BIT(n);
  erase_old_intervals()
}

/* The monitors grant a boot, whose process dies before it writes to its disk or reports. */
inline interrupt_boot() {
#ifndef WEAK_KEEP_STOP_RECORD
  stop_record[n] = 0;
#endif
#ifdef WEAK_FORGET_POSITION
  behind = behind & ~BIT(n);
#endif
  skip
}

inline choose_below(value, limit) {
  value = 0;
  do
  :: value + 1 < (limit) -> value++
  :: break
  od;
  skip /* Spin lets no break lead into a d_step. */
}

/* With DISK_FAULTS == 1 one disk at a time is damaged, and with 2 any number. */
#define MAY_DAMAGE (DISK_FAULTS == 2 || IS_SUBSET(damaged, BIT(n)))
#define MAY_RETIRE IS_SUBSET(retired, BIT(n))

proctype Node(byte n) {
  byte choice;
end:
  do
  :: d_step { /* Applies the next map. */
      IS_RUNNING && I < newest ->
      leave_interval();
      known[n]++;
      sees_down = sees_down | (down != 0 && I > down_interval -> BIT(n) : 0);
      role[n].phase = (P == n && !HAS(stopped, n) && !(HAS(down, n) && HAS(sees_down, n)) -> PEERING : NOT_PRIMARY);
      erase_old_intervals()
    }
  :: d_step { /* Applies the map that marks a node down. */
      IS_RUNNING && down != 0 && I == down_interval && !HAS(sees_down, n) ->
      sees_down = sees_down | BIT(n);
      if
      :: HAS(down, n) -> leave_interval()
      :: else
      fi
    }
  :: d_step {
      IS_RUNNING && IS_ADDRESSED && role[P].phase == PEERING && HAS(VOTERS(I), n) &&
      !HAS(role[P].replied, n) -> reply_to_query()
    }
  :: d_step {
      role[n].phase == PEERING && HAS(role[n].replied, n) && IS_PEERED(members[I]) &&
      (next_members[I] == 0 || IS_PEERED(next_members[I])) -> activate()
    }
  :: d_step {
      role[n].phase == ACTIVE && write_count < WRITES && sent[I] < 4 * ACTIVATION(I) ->
      write_count++;
      append_entry((sent[I] < 2 * ACTIVATION(I) -> 2 : 4) * ACTIVATION(I))
    }
  :: d_step {
      IS_RUNNING && (HAS(VOTERS(I), n) || n == SPARE) &&
      (LOWEST(sent[I] & ~entries[n]) & DELIVERABLE(I)) != 0 -> accept_entry()
    }
  :: d_step { /* S14: the primary first addresses this boot. */
      IS_RUNNING && !HAS(verified, n) && IS_ADDRESSED && role[P].phase >= ACTIVATING &&
      catch_up_target[n] == 0 ->
#ifdef WEAK_CATCH_UP_TO_ACTIVATION
      catch_up_target[n] = ACTIVATION(I)
#else
      catch_up_target[n] = sent[I]
#endif
    }
  :: d_step {
      catch_up_target[n] != 0 && IS_SUBSET(catch_up_target[n], entries[n]) ->
      catch_up_target[n] = 0;
      verified = verified | BIT(n);
      rolled_back = rolled_back & ~BIT(n);
      damaged = damaged & ~(BIT(n) & ~retired)
    }
#if READS
  :: d_step { /* P2: a read with an echo misses no committed write. */
      IS_READABLE && IS_CONFIRMED -> assert(IS_SUBSET(committed & ALL_WRITES, sent[I]))
    }
  :: d_step { /* The witness replies first. */
      IS_RUNNING && MAY_WITNESS && witness == NO_NODE && answered_log == 0 ->
      witness = n;
      witness_interval = I;
#ifdef WEAK_WITNESS_COMPARES_VERSIONS
      witness_log = entries[n]
#endif
    }
  :: d_step {
      IS_READABLE && required_log != 0 && HAS(WITNESSES, witness) &&
      AGREES(witness_interval, witness_log, I, sent[I]) ->
      assert(IS_SUBSET(required_log & committed & ALL_WRITES, sent[I]))
    }
  :: d_step { /* The primary answers first. */
      IS_READABLE && required_log != 0 && witness == NO_NODE && answered_log == 0 ->
      answered_log = sent[I];
      answered_interval = I;
      named_witnesses = WITNESSES
    }
  :: d_step {
      IS_RUNNING && HAS(named_witnesses, n) &&
      AGREES(I, entries[n], answered_interval, answered_log) ->
      assert(IS_SUBSET(required_log & committed & ALL_WRITES, answered_log))
    }
#endif
  :: d_step { !HAS(wiped | retired, n) && restart_count < RESTARTS -> restart_node() }
#if STOPS
  :: d_step { /* S14: stops in order. */
      !HAS(wiped | stopped, n) && HAS(verified, n) && restart_count < RESTARTS ->
      leave_interval();
      stopped = stopped | BIT(n);
      stop_record[n] = entries[n]
    }
#endif
#if DISK_FAULTS
  :: atomic { /* Restarts with any prefix of any log that this node could have held. */
      !HAS(wiped | retired, n) && restart_count < RESTARTS && MAY_DAMAGE ->
      choose_below(choice, I + 1);
      entries[n] = (sent[choice] == 0 -> entries[n] : DELIVERABLE(choice));
      choose_below(choice, 3 * I + 4);
      d_step {
        entries[n] = entries[n] & (BIT(choice) - 1);
        choice = 0;
        damaged = damaged | BIT(n);
        rolled_back = rolled_back & ~BIT(n); /* The flag is on the disk too. */
        behind = behind | (ROLLBACK_IS_DETECTED -> BIT(n) : 0)
      };
      if
      :: ROLLBACK_IS_DETECTED -> interrupt_boot()
      :: true
      fi;
      restart_node()
    }
  :: d_step { /* The disk is wiped. Its new incarnation is the spare. */
      !HAS(wiped, n) && restart_count < RESTARTS && MAY_DAMAGE && MAY_RETIRE ->
      restart_count++;
      leave_interval();
      entries[n] = 0;
      known[n] = 0;
      stop_record[n] = 0;
      verified = verified & ~BIT(n);
      rolled_back = rolled_back & ~BIT(n);
      sees_down = sees_down & ~BIT(n);
      stopped = stopped & ~BIT(n);
      wiped = wiped | BIT(n);
      retired = retired | BIT(n);
      damaged = damaged | BIT(n)
    }
#endif
#if NODE_LOST
  :: d_step { /* `node lost` retires a node, which may in fact go on running. */
      retired == 0 && MAY_DAMAGE ->
      retired = BIT(n);
      damaged = damaged | BIT(n)
    }
  :: d_step { /* S17: the retired disk returns, and is a member again. */
      HAS(retired & ~wiped, n) && restart_count < RESTARTS ->
      retired = retired & ~BIT(n);
      restart_node()
    }
#endif
  od
}

#ifdef WEAK_EARLY_FINAL_INTERVAL
#define IS_JOINT_INTERVAL_ACTIVE true
#else
#define IS_JOINT_INTERVAL_ACTIVE ((committed & ACTIVATION(newest)) != 0)
#endif

/* Starts an interval with any eligible primary. */
inline publish_interval(new_members, new_next_members) {
  choose_below(choice, NODE_COUNT);
  if
  :: HAS((new_members) & ~(retired | down), choice) &&
     ((new_next_members) == 0 || HAS(new_next_members, choice)) ->
    members[newest + 1] = new_members;
    next_members[newest + 1] = new_next_members;
    primary[newest + 1] = choice;
    newest++;
    damaged = damaged & ~(retired & ~VOTERS(newest))
  :: else
  fi;
  choice = 0;
  leaving = 0
}

proctype Monitors() {
  byte choice;
  byte leaving;
end:
  do
  :: atomic { newest + 1 < INTERVALS -> publish_interval(members[newest], next_members[newest]) }
#if READS
  :: d_step { required_log == 0 && (committed & ALL_WRITES) != 0 -> required_log = committed }
#endif
#if DOWN_MARKS
  :: atomic {
      down == 0 ->
      choose_below(choice, NODE_COUNT);
      down = BIT(choice);
      down_interval = newest;
      choice = 0
    }
#endif
#if CHANGES
  :: atomic {
      newest + 1 < INTERVALS && VOTERS(newest) == INITIAL_MEMBERS && HAS(verified, SPARE) ->
      choose_below(leaving, (newest == 0 -> 2 : 3)); /* Nodes 1 and 2 start alike. */
#ifdef WEAK_NO_JOINT_INTERVAL
      publish_interval(INITIAL_MEMBERS & ~BIT(leaving) | BIT(SPARE), 0)
#else
      publish_interval(INITIAL_MEMBERS, INITIAL_MEMBERS & ~BIT(leaving) | BIT(SPARE))
#endif
    }
  :: atomic { /* Aborts the change. */
      newest + 1 < INTERVALS && next_members[newest] != 0 -> publish_interval(members[newest], 0)
    }
  :: atomic {
      newest + 1 < INTERVALS && next_members[newest] != 0 && IS_JOINT_INTERVAL_ACTIVE ->
      publish_interval(next_members[newest], 0)
    }
#endif
  od
}

/* Node 0 is the active primary of interval 0, whose activation entry every member holds. */
init {
  byte n;
  atomic {
    members[0] = INITIAL_MEMBERS;
    verified = INITIAL_MEMBERS;
    sent[0] = ACTIVATION(0);
    committed = ACTIVATION(0);
    role[0].phase = ACTIVE;
    for (n : 0 .. NODE_COUNT - 1) {
      entries[n] = (n == SPARE -> 0 : ACTIVATION(0));
      run Node(n)
    };
    run Monitors()
  }
}
