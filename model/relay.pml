/* Reads of a hot key through two tiers of relays (S22). README.md explains the abstractions. */

#define CLIENT 0
#define TOP_RELAY 3 /* 1 and 2 are the relays of the lower tier. */
#define MEMBERS 4
#define CALLER 5
#define BIT(index) (1 << (index))

mtype = { SENT, WAITING, ANSWERED, DELIVERED };

/* A caller's read, or a validation. `covered` has the sender's requests that its result answers. */
typedef Request { mtype state; byte sender; byte receiver; byte covered; byte required; byte result };
Request requests[REQUESTS];
byte request_count;
byte waiting[MEMBERS + 1]; /* The requests that have arrived at each party and have no answer. */
byte cached[MEMBERS];
byte committed = 1; /* The number of the last committed write. */
hidden byte other;

inline send_request(from, to) {
  requests[request_count].state = SENT;
  requests[request_count].sender = from;
  requests[request_count].receiver = to;
  if
  :: from == CALLER -> requests[request_count].required = committed
  :: else -> requests[request_count].covered = waiting[from]
  fi;
  request_count++
}

inline answer_request(index, value) {
  requests[index].state = ANSWERED;
  requests[index].result = value;
  waiting[requests[index].receiver] = waiting[requests[index].receiver] & ~BIT(index)
}

#define CAN_VALIDATE(party) (request_count < REQUESTS && waiting[party] != 0)

active proctype environment() {
end:
  do
  :: d_step { committed <= WRITES -> committed++ }
  :: d_step { request_count < REQUESTS -> send_request(CALLER, CLIENT) }
  :: d_step { CAN_VALIDATE(CLIENT) -> send_request(CLIENT, 1) }
  :: d_step { CAN_VALIDATE(CLIENT) -> send_request(CLIENT, 2) }
  :: d_step { CAN_VALIDATE(1) -> send_request(1, TOP_RELAY) }
  :: d_step { CAN_VALIDATE(2) -> send_request(2, TOP_RELAY) }
  :: d_step { CAN_VALIDATE(TOP_RELAY) -> send_request(TOP_RELAY, MEMBERS) }
  :: d_step { CAN_VALIDATE(CLIENT) -> send_request(CLIENT, MEMBERS) }
  od
}

#define SELF (_pid - 1)
#define R requests[SELF]
#ifdef WEAK_JOIN_SENT_VALIDATION
#define ANSWERED_REQUESTS waiting[R.sender]
#else
#define ANSWERED_REQUESTS (waiting[R.sender] & R.covered)
#endif

/* Equal final values let equal states merge. */
inline finish_request() {
  R.state = DELIVERED; R.sender = 0; R.receiver = 0; R.covered = 0; R.required = 0; R.result = 0
}

/* One process moves each request, so requests overtake each other, and may never move. */
active [REQUESTS] proctype network() {
end:
  do
  :: d_step { R.state == SENT -> R.state = WAITING; waiting[R.receiver] = waiting[R.receiver] | BIT(SELF) }
  :: d_step { R.state == WAITING && R.receiver == MEMBERS -> answer_request(SELF, committed) }
#ifdef WEAK_RELAY_WITHOUT_VALIDATION
  :: d_step {
      R.state == WAITING && R.receiver != CLIENT && R.receiver != MEMBERS && cached[R.receiver] != 0 ->
      answer_request(SELF, cached[R.receiver])
    }
#endif
  :: d_step { /* P2: a read misses no write that was committed when it began. */
      R.state == ANSWERED && R.sender == CALLER ->
      assert(R.required <= R.result && R.result <= committed);
      finish_request()
    }
  :: d_step {
      R.state == ANSWERED && R.sender != CALLER ->
      for (other : 0 .. REQUESTS - 1) {
        if
        :: (ANSWERED_REQUESTS & BIT(other)) != 0 -> answer_request(other, R.result)
        :: else
        fi
      }
#ifdef WEAK_RELAY_WITHOUT_VALIDATION
      cached[R.sender] = R.result;
#endif
      finish_request()
    }
  od
}
