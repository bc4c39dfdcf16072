//! A model of "a pull delivers one whole version", checked in every order of events.
//!
//! A writer saves, removes and renames a folder step by step, and may pause anywhere. Three hosts begin to pull it at any of those
//! steps, perhaps after a pull that excluded a file. Hosts are paused, cut off or killed, and the source may die. Time passes in
//! rounds, in each of which every host that is awake calls the source. The decisions are the product's [`Dates`] and [`News`].
//!
//! **Whole:** a host commits a half-saved or half-removed version only if the writer has rested throughout its pull, or has
//! gone on only after the source's last round. **Pinned:** with no fault, a whole version outlasts its removal.
//!
//! Three cases are left out, since nothing tells them from good ones. A host that is cut off while another is paused may pass
//! for a witness of the source's death. A half-saved folder that is removed altogether looks like a finished one. And so do
//! remains that have gained a file.

use std::collections::HashSet;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use self::Step::{Add, Remove, Rename, Saved};
use super::dates::Dates;
use super::word::{Contact, News, Word};

const HOSTS: usize = 3;
const MAX_FAULTS: u8 = 2;
/// The file that a pull may exclude.
const OPTIONAL: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Add(u8),
    Remove(u8),
    Rename,
    /// It changes nothing, and only the writer knows of it. The folder is whole just before and just after.
    Saved,
}

const SAVE_OVER: &[Step] = &[Add(0), Add(1), Saved, Add(3), Add(4), Remove(0), Remove(1), Saved, Rename];
const WRITERS: [&[Step]; 5] = [
    &[Add(0), Add(1), Add(2), Saved, Remove(0), Remove(1), Remove(2)],
    &[Add(0), Add(1), Add(2), Saved, Remove(2), Remove(1), Remove(0)],
    &[Add(0), Add(1), Add(2), Saved, Rename],
    // A log appears amid a removal.
    &[Add(0), Add(1), Add(3), Saved, Remove(0), Add(OPTIONAL), Remove(1), Remove(3)],
    SAVE_OVER,
];

/// Version 0.2 had none of these.
#[derive(Clone, Copy)]
struct Rules {
    reads_dates: bool,
    calls_name_their_offer: bool,
    needs_a_witness: bool,
}

const RULES: Rules = Rules { reads_dates: true, calls_name_their_offer: true, needs_a_witness: true };

#[derive(Clone, Copy)]
struct Scene {
    rules: Rules,
    steps: &'static [Step],
    /// How many steps were done when the version was surveyed.
    begins_at: usize,
    excludes: bool,
    /// Whether the folder has just been pulled with the other choice of `excludes`.
    has_an_earlier_offer: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Host {
    news: News,
    is_paused: bool,
    is_cut_off: bool,
    has_every_block: bool,
    has_left: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct World {
    done: usize,
    /// As of the source's last round.
    done_while_it_lived: usize,
    is_dead: bool,
    pins_have_expired: bool,
    hosts: [Host; HOSTS],
    faults: u8,
    has_paused: bool,
    has_cut: bool,
}

#[derive(Debug, PartialEq, Eq, Hash)]
enum Flaw {
    HalfAVersion,
    LostPins,
}

impl Scene {
    fn files(&self, done: usize, excludes: bool) -> Vec<u8> {
        let steps = &self.steps[..done];
        let is_there = |&file: &u8| steps.contains(&Add(file)) && !steps.contains(&Remove(file));
        (0..5).filter(is_there).filter(|&file| !excludes || file != OPTIONAL).collect()
    }

    fn version(&self) -> Vec<u8> {
        self.files(self.begins_at, self.excludes)
    }

    fn is_whole(&self) -> bool {
        let mut saves = (0..self.steps.len()).filter(|&done| self.steps[done] == Saved);
        saves.any(|done| self.files(done, self.excludes) == self.version())
    }

    /// The steps of one save or removal follow each other closely.
    fn time_of(&self, step: usize) -> SystemTime {
        let saves = self.steps[..step].iter().filter(|&&it| it == Saved).count();
        UNIX_EPOCH + Duration::from_millis(100 * step as u64 + 60_000 * saves as u64)
    }

    fn dates(&self) -> Dates {
        let last = self.steps[..self.begins_at].iter().rposition(|&it| it != Saved).unwrap();
        let arrival =
            |file| (self.time_of(self.steps.iter().position(|&it| it == Add(file)).unwrap()), false);
        Dates {
            names_changed_at: self.time_of(last),
            was_an_arrival: matches!(self.steps[last], Add(_)),
            arrivals: self.version().into_iter().map(arrival).collect(),
            writes: self.version().into_iter().map(|file| Some(arrival(file).0)).collect(),
        }
    }

    /// The writer's steps since the survey, as a watch with these exclusions sees them.
    fn changes(&self, done: usize, excludes: bool) -> Vec<Step> {
        let counts =
            |step: &Step| !matches!(step, Add(OPTIONAL) | Remove(OPTIONAL) if excludes) && *step != Saved;
        self.steps[self.begins_at..done].iter().copied().filter(counts).collect()
    }

    fn vouches(&self, world: &World, excludes: bool, is_pinned: bool) -> bool {
        let changes = self.changes(world.done, excludes);
        let gone = Vec::from_iter(self.version().iter().map(|&file| changes.contains(&Remove(file))));
        changes.is_empty()
            || is_pinned
                && !changes.iter().any(|it| matches!(it, Add(_)))
                && (!self.rules.reads_dates || self.dates().show_a_whole_version(&gone))
    }

    fn calls_reach_another_offer(&self) -> bool {
        let has_the_same_id = self.files(self.begins_at, !self.excludes) == self.version();
        self.has_an_earlier_offer && has_the_same_id && !self.rules.calls_name_their_offer
    }

    fn answers_to(world: &World, asker: usize) -> Vec<News> {
        let answers = |&(nth, host): &(usize, &Host)| nth != asker && !host.is_paused && !host.has_left;
        world.hosts.iter().enumerate().filter(answers).map(|(_, host)| host.news).collect()
    }

    fn round(&self, mut world: World) -> World {
        let is_astray = self.calls_reach_another_offer();
        let warns = !self.vouches(&world, self.excludes != is_astray, true);
        let word = Word { number: world.done as u64, warns };
        if !world.is_dead {
            (world.done_while_it_lived, world.pins_have_expired) = (world.done, is_astray);
        }
        for nth in 0..HOSTS {
            let (answers, host) = (Self::answers_to(&world, nth), &mut world.hosts[nth]);
            if host.is_paused || host.has_left || host.has_every_block && !self.rules.needs_a_witness {
                host.news.on_lapse();
            } else if !world.is_dead && !host.is_cut_off {
                host.news = News::from_the_source(word);
            } else if self.rules.needs_a_witness {
                host.news.on_silence();
                if host.news.is_in_doubt() {
                    answers.into_iter().for_each(|other| host.news.learn(other));
                }
            }
        }
        world
    }

    fn judge_a_commit(&self, world: &World, nth: usize) -> Option<Flaw> {
        let host = &world.hosts[nth];
        let has_the_source = !world.is_dead && !host.is_cut_off;
        let commits = match has_the_source {
            true => self.vouches(world, self.excludes, !world.pins_have_expired),
            false if self.rules.needs_a_witness => host.news.lets_commit(&Self::answers_to(world, nth)),
            false => !host.news.word.warns,
        };
        let known = if has_the_source { world.done } else { world.done_while_it_lived };
        let changes = self.changes(known, self.excludes);
        if commits {
            (!self.is_whole() && !changes.is_empty()).then_some(Flaw::HalfAVersion)
        } else {
            let is_only_removed = !self.changes(world.done, false).iter().any(|it| matches!(it, Add(_)));
            let has_just_been_saved = self.steps[self.begins_at - 1] == Saved;
            (has_the_source && has_just_been_saved && is_only_removed).then_some(Flaw::LostPins)
        }
    }

    fn successors(&self, world: World) -> Vec<World> {
        let mut next = vec![self.round(world), World { is_dead: true, ..world }];
        next.extend((world.done < self.steps.len()).then_some(World { done: world.done + 1, ..world }));
        for (nth, host) in world.hosts.into_iter().enumerate().filter(|(_, host)| !host.has_left) {
            let with = |mut world: World, host| {
                world.hosts[nth] = host;
                world
            };
            next.push(with(world, Host { is_paused: false, is_cut_off: false, ..host }));
            next.push(with(world, Host { has_left: true, ..Host::default() }));
            // The hosts are alike, so only the first one's commit is judged.
            next.extend((nth == 0).then(|| with(world, Host { has_every_block: true, ..host })));
            let faulty = World { faults: world.faults + 1, ..world };
            if world.faults < MAX_FAULTS && !world.has_cut {
                next.push(with(World { has_paused: true, ..faulty }, Host { is_paused: true, ..host }));
            }
            if world.faults < MAX_FAULTS && !world.has_cut && !world.has_paused {
                next.push(with(World { has_cut: true, ..faulty }, Host { is_cut_off: true, ..host }));
            }
        }
        next
    }

    fn flaws(&self) -> HashSet<Flaw> {
        let first = World { done: self.begins_at, done_while_it_lived: self.begins_at, ..World::default() };
        let (mut seen, mut open, mut flaws) = (HashSet::from([first]), vec![first], HashSet::new());
        while let Some(world) = open.pop() {
            let Host { has_every_block, is_paused, has_left, .. } = world.hosts[0];
            if has_every_block && !is_paused && !has_left {
                flaws.extend(self.judge_a_commit(&world, 0));
            }
            open.extend(self.successors(world).into_iter().filter(|&next| seen.insert(next)));
        }
        flaws
    }
}

#[test]
fn no_order_of_events_commits_half_a_version_or_loses_a_whole_one() {
    for steps in WRITERS {
        for begins_at in (1..steps.len()).filter(|&done| steps[done] != Saved) {
            // To a pull that takes the log, its arrival is the last step of a save.
            let follows_the_log = steps[..begins_at].ends_with(&[Remove(0), Add(OPTIONAL)]);
            for excludes in [true, false].into_iter().filter(|&excludes| excludes || !follows_the_log) {
                let scene = Scene { rules: RULES, steps, begins_at, excludes, has_an_earlier_offer: true };
                assert_eq!(scene.flaws(), [].into(), "{steps:?} from {begins_at}, excludes: {excludes}");
            }
        }
    }
}

#[test]
fn without_dates_the_remains_of_a_removal_and_a_mix_of_two_saves_are_committed() {
    let rules = Rules { reads_dates: false, ..RULES };
    for (steps, begins_at) in [(WRITERS[0], 5), (SAVE_OVER, 5)] {
        let scene = Scene { rules, steps, begins_at, excludes: false, has_an_earlier_offer: false };
        assert_eq!(scene.flaws(), [Flaw::HalfAVersion].into());
    }
}

#[test]
fn calls_that_name_only_contents_miss_a_warning_and_lose_their_pins() {
    let (rules, steps) = (Rules { calls_name_their_offer: false, ..RULES }, WRITERS[0]);
    let scene = Scene { rules, steps, begins_at: 2, excludes: false, has_an_earlier_offer: true };
    assert_eq!(scene.flaws(), [Flaw::HalfAVersion].into());
    let steps = &[Add(0), Add(1), Saved, Remove(0), Remove(1)];
    assert_eq!(Scene { steps, begins_at: 3, ..scene }.flaws(), [Flaw::LostPins].into());
}

#[test]
fn without_a_witness_a_host_that_has_missed_a_warning_commits() {
    let (rules, steps) = (Rules { needs_a_witness: false, ..RULES }, WRITERS[0]);
    let scene = Scene { rules, steps, begins_at: 2, excludes: false, has_an_earlier_offer: false };
    assert_eq!(scene.flaws(), [Flaw::HalfAVersion].into());
}

#[test]
fn a_crowd_outlives_its_source_though_one_host_was_paused_as_that_died() {
    let scene =
        Scene { rules: RULES, steps: WRITERS[0], begins_at: 4, excludes: false, has_an_earlier_offer: false };
    let mut world = World { is_dead: true, ..scene.round(World { done: 4, ..World::default() }) };
    world.hosts[0].is_paused = true;
    world = scene.round(world);
    assert_eq!(world.hosts[0].news.contact, Contact::Lost);
    assert!((0..HOSTS).all(|nth| world.hosts[nth].news.lets_commit(&Scene::answers_to(&world, nth))));
}
