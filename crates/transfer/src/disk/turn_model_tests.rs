//! Every interleaving of three hosts that commit to one name and share no locks, with one step for each request to the
//! file system. A host may stop for ever, or give up, at any step. At any time the turn may be taken from its holder and
//! the folder may be renamed. Any rename may first remove its target, as the client of NFS does, and anybody may put it back.
//!
//! A set of files is a bit mask: the first object is bit 0, and each host's draft has the bit after its number.

use std::collections::HashSet;

const HOSTS: usize = 3;
const FIRST: Files = 1;

type Files = u8;

/// Each but the first leaves one rule out of the protocol.
#[derive(Clone, Copy, PartialEq, Debug)]
enum Design {
    Whole,
    NoTurn,
    OneNameInTheTurn,
    NoOldFileAside,
    NoLookAtThePath,
    NoSpare,
    NoIntent,
    NoStandIn,
    EarlierSparesStay,
    NoPuttingBack,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Debug)]
enum Step {
    #[default]
    Claim,
    SetOldAside,
    TakeTheTurn,
    FirstLook,
    DeclareIntent,
    List,
    CheckTurn,
    Look,
    LookAtKept,
    CheckOld,
    LinkSpare,
    RemoveSpares,
    RemoveTarget,
    Rename,
    PutBack,
    GiveUp,
    RemoveOld,
    LookAtThePath,
    RemoveEarlier,
    RemoveIntent,
    ListToTidy,
    LookAtThePathToTidy,
    Tidy,
    Done,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Debug)]
struct Host {
    step: Step,
    claim: Files,
    /// The files that its push has seen, and all that their pushes had seen. It may replace no other.
    follows: Files,
    /// The hosts whose `.old` and `.new` it has listed.
    listed: ([bool; HOSTS], [bool; HOSTS]),
    // These are on the file system.
    old: Files,
    has_intent: bool,
    has_spare: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug)]
struct World {
    object: Files,
    turn: Option<u8>,
    hosts: [Host; HOSTS],
    confirmed: Files,
    /// The confirmed file that had the name when the folder was renamed.
    archived: Option<Files>,
}

fn draft_of(host: usize) -> Files {
    2 << host
}

impl World {
    fn kept(&self) -> Files {
        let of = |(at, host): (usize, &Host)| host.old | if host.has_spare { draft_of(at) } else { 0 };
        self.hosts.iter().enumerate().map(of).fold(0, |all, files| all | files)
    }

    fn has_intent(&self) -> bool {
        self.hosts.iter().any(|host| host.has_intent)
    }

    /// The files that may stand for the object while its name is empty.
    fn spares(&self) -> Files {
        let spares = (0..HOSTS).filter(|&at| self.hosts[at].has_spare && self.has_intent());
        spares.map(draft_of).sum()
    }

    /// `files`, and all that they may replace.
    fn with_forebears(&self, files: Files) -> Files {
        (0..HOSTS).filter(|&at| files & draft_of(at) != 0).fold(files, |all, at| all | self.hosts[at].follows)
    }

    fn fault(&self) -> Option<&'static str> {
        let is_over = self.hosts.iter().all(|host| host.step == Step::Done);
        if self.archived.is_some_and(|file| file & !(self.object | self.kept()) != 0) {
            Some("an archived file is lost")
        } else if self.confirmed & !self.with_forebears(self.object | self.kept()) != 0 {
            Some("a confirmed file is lost")
        } else if is_over
            && self.archived.is_none()
            && self.confirmed & !self.with_forebears(self.object) != 0
        {
            Some("a confirmed file is not at its name")
        } else {
            None
        }
    }

    fn successors(self, design: Design, hosts: usize, mut next: impl FnMut(Self)) {
        next(Self { turn: None, ..self });
        next(Self { archived: self.archived.or(Some(self.object & self.confirmed)), ..self });
        for at in (0..HOSTS).filter(|_| self.object == 0) {
            next(Self { object: self.spares() & draft_of(at), ..self });
        }
        for at in 0..hosts {
            // The hosts are alike, so they claim in order.
            if at == 0 || self.hosts[at - 1].step != Step::Claim {
                for choice in 0..HOSTS {
                    self.step(design, at, choice).into_iter().for_each(&mut next);
                }
            }
        }
    }

    /// One step of the host `me`. Where it has several ways to go, `choice` picks one.
    fn step(mut self, design: Design, me: usize, choice: usize) -> Option<Self> {
        use Step::*;
        let (before, mut host) = (self, self.hosts[me]);
        let has_turn = self.turn == Some(me as u8) || design == Design::NoTurn;
        let only_if = |goes_on, step| if goes_on { step } else { GiveUp };
        host.step = match (host.step, choice) {
            (Claim, 0) => {
                // While the name is empty, a claim is of a file that could be put back, or of nothing.
                (host.claim, host.follows) = (self.object, self.with_forebears(self.object));
                SetOldAside
            }
            (SetOldAside, 0) => {
                let old = if self.object == 0 { self.spares() & host.claim } else { self.object };
                host.old = if design == Design::NoOldFileAside { 0 } else { old };
                TakeTheTurn
            }
            (TakeTheTurn, 0) if self.turn.is_none() || design == Design::NoTurn => {
                self.turn = Some(me as u8);
                FirstLook
            }
            (FirstLook, 0) => only_if([0, host.claim].contains(&self.object), DeclareIntent),
            (LinkSpare, 1) => GiveUp,
            (DeclareIntent, 0) => {
                host.has_intent = design != Design::NoIntent;
                List
            }
            (List, 0) => {
                let others =
                    |has: fn(&Host) -> bool| std::array::from_fn(|at| at != me && has(&before.hosts[at]));
                host.listed = (others(|it| it.old != 0), others(|it| it.has_spare));
                CheckTurn
            }
            (CheckTurn, 0) => only_if(has_turn && self.archived.is_none(), Look),
            (Look, 0) if self.object == 0 => LookAtKept,
            (Look, 0) => only_if(self.object == host.claim, CheckOld),
            (LookAtKept, 0) if self.spares() == 0 || design == Design::NoStandIn => LinkSpare,
            (LookAtKept, 0) => only_if(self.spares() & host.claim != 0, CheckOld),
            (CheckOld, 0) => only_if(host.old != 0 || design == Design::NoOldFileAside, LinkSpare),
            (LinkSpare, 0) => {
                host.has_spare = has_turn && design != Design::NoSpare;
                only_if(has_turn, RemoveSpares)
            }
            (RemoveSpares | Tidy, at)
                if host.listed.1[at] && (design != Design::EarlierSparesStay || host.step == Tidy) =>
            {
                (host.listed.1[at], self.hosts[at].has_spare) = (false, false);
                host.has_spare &= at != me;
                host.step
            }
            (RemoveSpares, 0) if host.listed.1 == [false; HOSTS] || design == Design::EarlierSparesStay => {
                RemoveTarget
            }
            (RemoveTarget, 0 | 1) => {
                self.object = [self.object, 0][choice];
                Rename
            }
            (Rename, 0) if has_turn => {
                (self.object, self.turn) = (draft_of(me), None);
                LookAtThePath
            }
            (Rename, 0) if design == Design::OneNameInTheTurn && self.turn.is_some() => {
                self.object = draft_of(self.turn.take()?.into());
                LookAtThePath
            }
            (Rename, 0) => {
                host.has_spare &= host.old != 0 || design == Design::NoOldFileAside;
                only_if(design != Design::NoPuttingBack, PutBack)
            }
            (PutBack, 0) if self.object != 0 || self.spares() == 0 => {
                self.object = if self.object == 0 { host.old } else { self.object };
                GiveUp
            }
            (GiveUp, 0) => {
                self.turn = self.turn.filter(|_| !has_turn);
                if self.object != 0 && !host.has_spare { RemoveOld } else { RemoveIntent }
            }
            (RemoveOld, 0) => {
                host.old = 0;
                RemoveIntent
            }
            (LookAtThePath, 0) if self.archived.is_none() || design == Design::NoLookAtThePath => {
                self.confirmed |= draft_of(me);
                RemoveEarlier
            }
            (LookAtThePath, 0) => RemoveIntent,
            (RemoveEarlier, at) if host.listed.0[at] => {
                (host.listed.0[at], self.hosts[at].old) = (false, 0);
                RemoveEarlier
            }
            (RemoveEarlier, 0) if host.listed.0 == [false; HOSTS] => RemoveOld,
            (RemoveIntent, 0) => {
                (host.has_intent, host.listed) = (false, Default::default());
                ListToTidy
            }
            (ListToTidy, 0) if self.has_intent() => Done,
            (ListToTidy, 0) => {
                host.listed.1 = self.hosts.map(|it| it.has_spare);
                LookAtThePathToTidy
            }
            (LookAtThePathToTidy, 0) => {
                for at in (0..HOSTS).filter(|&at| host.listed.1[at] && before.archived.is_none()) {
                    self.hosts[at].old = 0;
                }
                host.old = self.hosts[me].old;
                Tidy
            }
            (Tidy, 0) if host.listed.1 == [false; HOSTS] => Done,
            _ => return None,
        };
        // To forget what no later step reads keeps the states few.
        if host.step as u8 >= LinkSpare as u8 {
            host.claim = 0;
        }
        if host.step == GiveUp || host.step == PutBack {
            host.listed = Default::default();
        }
        self.hosts[me] = host;
        Some(self)
    }
}

/// How many states there are, or else the first fault with the states that lead to it.
fn explore(design: Design, hosts: usize, object: Files) -> Result<usize, (&'static str, Vec<World>)> {
    let first = World { object, turn: None, hosts: Default::default(), confirmed: object, archived: None };
    let (mut seen, mut found, mut at) = (HashSet::from([first]), vec![(first, 0)], 0);
    while let Some(&(world, _)) = found.get(at) {
        if let Some(fault) = world.fault() {
            let path = std::iter::successors(Some(at), |&at| (at > 0).then(|| found[at].1));
            return Err((fault, path.map(|at| found[at].0).collect()));
        }
        world.successors(design, hosts, |next| {
            if seen.insert(next) {
                found.push((next, at));
            }
        });
        at += 1;
    }
    Ok(found.len())
}

#[test]
fn no_interleaving_of_three_hosts_loses_a_confirmed_or_an_archived_file() {
    match explore(Design::Whole, HOSTS, 0).and_then(|new| Ok(new + explore(Design::Whole, HOSTS, FIRST)?)) {
        Ok(states) => println!("{states} states"),
        Err((fault, path)) => {
            for world in path.iter().rev() {
                let hosts = world.hosts.map(|host| (host.step, host.old, host.has_spare));
                println!(
                    "object {}, turn {:?}, archived {:?}: {hosts:?}",
                    world.object, world.turn, world.archived
                );
            }
            panic!("{fault}");
        }
    }
}

#[test]
fn the_model_finds_a_fault_if_any_one_rule_is_left_out() {
    use Design::*;
    for design in [
        NoTurn,
        OneNameInTheTurn,
        NoOldFileAside,
        NoLookAtThePath,
        NoSpare,
        NoIntent,
        NoStandIn,
        EarlierSparesStay,
        NoPuttingBack,
    ] {
        // Most need only two hosts, which is far quicker.
        let (fault, path) = explore(design, 2, FIRST)
            .and_then(|_| explore(design, HOSTS, FIRST))
            .expect_err(&format!("{design:?} has no fault"));
        println!("{design:?}: {fault}, after {} steps", path.len() - 1);
    }
}
