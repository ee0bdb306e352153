/* The voters of journal/map-quorum.md: a recovery that does without one silent server abandons no epoch that has
 * served. check.sh checks the model, and that it fails without each rule.
 *
 * A set of servers is a bit mask. The model starts from any map, to which the store later returns. The confirmers are
 * the servers that will confirm that map in their own processes, so they neither adopt a later map nor end. By symmetry,
 * server 0 is silent, and the confirmers come next. The managers may choose any participants and any next voters, and
 * the other servers may adopt any map or end. An epoch serves once all its participants have adopted its map. */

#define SERVER_COUNT 5
#define NO_CHANGE 255
#define HAS_TWO(set) (((set) & ((set) - 1)) != 0)
#define HAS_QUORUM(voter_set, set) ((voter_set) == 0 || HAS_TWO((voter_set) & (set)))
#ifdef TWO_SILENT_SERVERS
#define SILENT (1 | 1 << (SERVER_COUNT - 1))
#else
#define SILENT 1
#endif
#define ARE_HEARD(set) (((set) & ~(confirmers | SILENT)) == 0)

byte confirmers;
byte participants;
byte voters;
byte next_voters;
byte adopters; /* Of the latest map. An ended server counts as one, so it needs no set of its own. */
bool has_lost_epoch;
byte choice;

inline choose_set() { select(choice : 0 .. 31) }

inline store_map() {
  adopters = 0;
  choice = 0
}

/* Keeps only the initial states from which has_voter_quorum() lets the managers recover. */
inline choose_initial_state() {
  select(choice : 1 .. 4);
  confirmers = (2 << choice) - 2;
  choose_set();
  participants = choice;
  choose_set();
  voters = choice;
  if
  :: next_voters = NO_CHANGE
  :: choose_set(); next_voters = choice
  fi;
  /* Every server may have adopted the initial map. */
  adopters = 31;
  choice = 0;
  if
  :: (voters != 0 && next_voters != 0 && (participants & confirmers) != 0 && ARE_HEARD(participants | voters)
#ifndef IGNORES_NEXT_VOTERS
      && (next_voters == NO_CHANGE || ARE_HEARD(next_voters))
#endif
     )
  /* The store returns to the end of this change instead, because a swap that was pending commits after the rollback. */
  :: (next_voters != NO_CHANGE && next_voters != 0 && (participants & confirmers) != 0 &&
      ARE_HEARD(participants | next_voters))
  :: else -> goto end_without_recovery
  fi
}

active proctype cluster() {
  atomic { choose_initial_state() }
end_of_history:
  do
  :: atomic { /* A new epoch. */
      choose_set();
      if
      :: choice != 0 && (choice == participants ||
#ifdef NO_EPOCH_RULE
                         true
#elif defined(EPOCH_IGNORES_NEXT_VOTERS)
                         HAS_QUORUM(voters, choice)
#else
                         HAS_QUORUM(voters, choice) && (next_voters == NO_CHANGE || HAS_QUORUM(next_voters, choice))
#endif
                         ) ->
        participants = choice;
        has_lost_epoch = true;
        store_map()
      :: else -> choice = 0
      fi
    }
  :: atomic { next_voters == NO_CHANGE -> choose_set(); next_voters = choice; store_map() }
  :: atomic { /* The change of the voters ends. */
#ifdef NO_CHANGE_RULE
      next_voters != NO_CHANGE ->
#else
      next_voters != NO_CHANGE && HAS_QUORUM(voters, adopters) ->
#endif
      voters = next_voters;
      next_voters = NO_CHANGE;
      store_map()
    }
  :: atomic { /* More adopters disable no step, so all that may adopt the map do so at once. */
      adopters = adopters | (31 & ~confirmers);
      assert(!has_lost_epoch || (participants & ~adopters) != 0)
    }
  od;
end_without_recovery:
  skip
}
