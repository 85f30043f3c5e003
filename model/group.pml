/* One placement group: replication (S4), peering (S7, S8), leases (S9, S10), membership change
 * (S13) and untrusted disks (S14, S15). README.md explains the abstractions; `check` sets the
 * bounds and the WEAK_* switches.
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

/* The monitors' history of the group's record. */
byte newest;
byte primary[INTERVALS];
byte members[INTERVALS];
byte next_members[INTERVALS];
byte retired;
byte down;          /* At most one node. */
byte down_interval; /* The interval in which it was marked. */

/* What each interval's primary has sent. It stays deliverable forever. */
short sent[INTERVALS];
short appended_after_down;

/* Replicas. */
byte known[NODE_COUNT]; /* The interval in the node's map. */
short entries[NODE_COUNT];
short catch_up_target[NODE_COUNT];
byte verified;
byte sees_down;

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
  byte grantors;           /* Their lease grant has not expired. */
  byte forgotten_grantors; /* They restarted after that grant. */
}
Primary role[NODE_COUNT];

/* Known only to the checker. */
short committed;
byte damaged; /* Rolled back and not caught up, or retired and not replaced. */
byte write_count;
byte restart_count;
hidden int entry, prefix, other, is_waiting;

#define VOTERS(i) (members[i] | next_members[i])
#define IS_MAJORITY(set, of) (SIZE((set) & (of)) >= 2)
#define IS_QUORUM(set, i) \
  (IS_MAJORITY(set, members[i]) && (next_members[i] == 0 || IS_MAJORITY(set, next_members[i])))

/* In the node process: this node, its interval, and that interval's primary. */
#define I known[n]
#define P primary[I]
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
#define EXCEPTION_C(set) \
  (LONG_DOWN && IS_ABSENT_DOWN(set) && (role[n].replied_rolled_back & (set)) == 0)
#ifdef WEAK_ONE_REPLY
#define IS_PEERED(set) (REPLIED(set) != 0)
#else
#define IS_PEERED(set) \
  (ABSENT(set) == 0 || IS_MAJORITY(role[n].replied_verified, set) || \
   (SIZE(REPLIED(set)) == 2 && (ABSENT(set) == retired || EXCEPTION_B(set) || EXCEPTION_C(set))))
#endif

inline clear_replies() {
  role[n].replied = 0;
  role[n].replied_verified = 0;
  role[n].replied_rolled_back = 0;
  role[n].replied_after_down = 0;
  role[n].best_log = 0
}

inline leave_interval() {
  clear_replies();
  role[n].phase = NOT_PRIMARY;
  role[n].acknowledged[0] = 0;
  role[n].acknowledged[1] = 0;
  role[n].acknowledged[2] = 0;
  role[n].grantors = 0;
  role[n].forgotten_grantors = 0;
  catch_up_target[n] = 0
}

/* Erases the records that no node can act on any more, which merges equivalent states. */
inline erase_old_intervals() {
  prefix = newest;
  for (other : 0 .. NODE_COUNT - 1) {
    prefix = (!HAS(retired, other) && known[other] < prefix -> known[other] : prefix)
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
  if
  :: LONG_DOWN && ROLLBACK_IS_DETECTED ->
    role[P].replied_rolled_back = role[P].replied_rolled_back | (damaged & BIT(n))
  :: else
  fi;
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

/* S8 and S10: activates unless a replier reported a grant that is still running. */
inline activate_after_leases() {
  is_waiting = false;
#ifndef WEAK_NO_LEASE_WAIT
  for (other : 0 .. NODE_COUNT - 1) {
    is_waiting = is_waiting ||
      (known[other] < I && !IS_SUBSET(VOTERS(I), role[n].replied) &&
       (role[other].grantors & ~role[other].forgotten_grantors & role[n].replied) != 0)
  };
#endif
  if
  :: !is_waiting ->
    sent[I] = role[n].best_log;
    append_entry(ACTIVATION(I));
    clear_replies();
    role[n].phase = ACTIVATING
  :: else
  fi
}

/* S3: the new process applies the newest map, and is primary only of a later interval. */
inline restart_node() {
  restart_count++;
  leave_interval();
  known[n] = newest;
  sees_down = sees_down | (down != 0 -> BIT(n) : 0);
#ifndef WEAK_TRUST_RESTARTED_DISK
  verified = verified & ~BIT(n);
#endif
#ifdef WEAK_FORGET_GRANTS
  for (other : 0 .. NODE_COUNT - 1) {
    role[other].forgotten_grantors =
      role[other].forgotten_grantors | (role[other].grantors & BIT(n))
  };
#endif
  erase_old_intervals()
}

inline choose_below(value, limit) {
  value = 0;
  do
  :: value + 1 < (limit) -> value++
  :: break
  od
}

proctype Node(byte n) {
  byte choice;
end:
  do
  :: d_step { /* Applies the next map. */
      !HAS(retired, n) && I < newest ->
      leave_interval();
      known[n]++;
      sees_down = sees_down | (down != 0 && I > down_interval -> BIT(n) : 0);
      role[n].phase = (P == n && !(HAS(down, n) && HAS(sees_down, n)) -> PEERING : NOT_PRIMARY);
      erase_old_intervals()
    }
  :: d_step { /* Applies the map that marks a node down. */
      !HAS(retired, n) && down != 0 && I == down_interval && !HAS(sees_down, n) ->
      sees_down = sees_down | BIT(n);
      if
      :: HAS(down, n) -> leave_interval()
      :: else
      fi
    }
  :: d_step {
      !HAS(retired, n) && IS_ADDRESSED && role[P].phase == PEERING && HAS(VOTERS(I), n) &&
      !HAS(role[P].replied, n) -> reply_to_query()
    }
  :: d_step {
      role[n].phase == PEERING && HAS(role[n].replied, n) && IS_PEERED(members[I]) &&
      (next_members[I] == 0 || IS_PEERED(next_members[I])) -> activate_after_leases()
    }
  :: d_step {
      role[n].phase == ACTIVE && write_count < WRITES && sent[I] < 4 * ACTIVATION(I) ->
      write_count++;
      append_entry((sent[I] < 2 * ACTIVATION(I) -> 2 : 4) * ACTIVATION(I))
    }
  :: d_step {
      !HAS(retired, n) && (HAS(VOTERS(I), n) || n == SPARE) &&
      (LOWEST(sent[I] & ~entries[n]) & DELIVERABLE(I)) != 0 -> accept_entry()
    }
  :: d_step { /* S14: the primary first addresses this boot. */
      !HAS(retired | verified, n) && IS_ADDRESSED && role[P].phase >= ACTIVATING &&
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
      damaged = damaged & ~BIT(n)
    }
#if LEASES
  :: d_step {
      !HAS(retired, n) && IS_ADDRESSED && P != n && HAS(VOTERS(I) & ~role[P].grantors, n) ->
      role[P].grantors = role[P].grantors | BIT(n)
    }
  :: atomic { /* A grant to this node expires. */
      role[n].grantors != 0 ->
      choose_below(choice, NODE_COUNT);
      role[n].grantors = role[n].grantors & ~BIT(choice);
      role[n].forgotten_grantors = role[n].forgotten_grantors & ~BIT(choice);
      choice = 0
    }
  :: d_step { /* P2: a read under a lease misses no committed write. */
      role[n].phase == ACTIVE && IS_QUORUM(role[n].grantors | BIT(n), I) ->
      assert(IS_SUBSET(committed & ALL_WRITES, sent[I]))
    }
#endif
  :: d_step { !HAS(retired, n) && restart_count < RESTARTS -> restart_node() }
#if DISK_FAULTS
  :: atomic { /* Restarts with any prefix of any log that this node could have held. */
      !HAS(retired, n) && restart_count < RESTARTS && IS_SUBSET(damaged, BIT(n)) ->
      choose_below(choice, I + 1);
      entries[n] = (sent[choice] == 0 -> entries[n] : DELIVERABLE(choice));
      choose_below(choice, 3 * I + 4);
      d_step {
        entries[n] = entries[n] & (BIT(choice) - 1);
        choice = 0;
        damaged = BIT(n);
        restart_node()
      }
    }
  :: d_step { /* The disk is wiped. Its new incarnation is the spare. */
      retired == 0 && restart_count < RESTARTS && IS_SUBSET(damaged, BIT(n)) ->
      restart_count++;
      leave_interval();
      entries[n] = 0;
      known[n] = 0;
      verified = verified & ~BIT(n);
      sees_down = sees_down & ~BIT(n);
      retired = BIT(n);
      damaged = BIT(n)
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
      choose_below(leaving, 3);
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
