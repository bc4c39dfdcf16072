use super::*;

const MS: Duration = Duration::from_millis(1);
const NOW: Time = Time(200_000_000);

/// At 8 Gbit/s a megabyte takes a millisecond.
fn job(tag: u64, megabytes: usize, due_in_ms: u32) -> Job {
    Job {
        class: Class::Normal,
        tag: Tag(tag),
        bytes: megabytes * 1_000_000,
        length: Some(megabytes * 1_000_000),
        due: NOW + due_in_ms * MS,
        allowed: 1_000 * MS,
        began: Time(0),
        is_heard: true,
    }
}

fn plan(known_gbps: Option<f64>, jobs: Vec<Job>) -> Plan {
    let mut planner = Planner::new(known_gbps.map(Rate::from_gbps), SharedPlans::default());
    planner.admit(NOW - PLAN_EVERY, 0, MAX_TIMEOUT);
    planner.on_carried(10_000_000);
    planner.plan(NOW, jobs.len(), jobs)
}

#[test]
fn as_few_are_late_as_in_the_best_of_all_choices() {
    let (mut chance, rate) = (fastrand::Rng::with_seed(1), Rate::from_gbps(8.0));
    for _ in 0..500 {
        let mut jobs = Vec::from_iter((0..8).map(|tag| job(tag, chance.usize(1..50), chance.u32(1..150))));
        jobs.sort_by_key(|job| job.due);
        let fits = |choice: &u32| {
            let mut bytes = 0;
            jobs.iter().enumerate().filter(|(at, _)| choice >> at & 1 == 1).all(|(_, job)| {
                bytes += job.bytes;
                NOW + rate.time_for(bytes) <= job.due
            })
        };
        let most = (0..256).filter(fits).map(u32::count_ones).max();
        assert_eq!(Some(8 - take_late(&mut jobs, NOW, rate).len() as u32), most);
    }
}

#[test]
fn a_measured_rate_only_defers_what_a_known_one_refuses() {
    let jobs = || vec![job(1, 500, 800), job(2, 400, 800)];
    let (measured, known) = (plan(None, jobs()), plan(Some(8.0), jobs()));
    assert!(measured.refused.is_empty() && measured.classes.contains(&(Tag(1), Class::Deferred)));
    assert_eq!(known.refused, [Tag(1)]);
}

#[test]
fn a_message_with_little_laxity_is_urgent_with_all_that_are_due_before_it() {
    let jobs = [job(1, 1, 600), job(2, 500, 700), job(3, 1, 990)];
    let classes = plan(None, jobs.map(|job| Job { class: Class::Deferred, ..job }).into()).classes;
    assert_eq!(classes, [(Tag(1), Class::Urgent), (Tag(2), Class::Urgent), (Tag(3), Class::Normal)]);
}

#[test]
fn time_is_short_sooner_only_for_a_message_that_newcomers_pass() {
    let beside_newcomer = |megabytes| {
        let newcomer = Job { began: NOW, ..job(2, megabytes, 1_000) };
        plan(None, vec![job(1, 16, 500), newcomer]).is_laxity_low
    };
    assert_eq!([1, 16].map(beside_newcomer), [true, false]);
}

#[test]
fn a_large_backlog_is_planned_seldom_unless_a_message_has_little_time() {
    let mut planner = Planner::new(None, SharedPlans::default());
    planner.admit(NOW - PLAN_EVERY, 0, MAX_TIMEOUT);
    planner.on_carried(10_000_000);
    let jobs = Vec::from_iter((0..3_000).map(|tag| job(tag, 0, 900)));
    assert_eq!(planner.plan(NOW, jobs.len(), jobs).classes, []);
    assert_eq!(planner.due(), Some(NOW + 60 * MS));
    planner.admit(NOW + MS, 0, 320 * MS);
    assert_eq!(planner.due(), Some(NOW + 20 * MS));
}

#[test]
fn planners_that_share_a_link_refuse_together_the_fewest_that_make_the_rest_fit() {
    let plans = SharedPlans::default();
    let mut planners = [0; 3].map(|_| Planner::new(Some(Rate::from_gbps(8.0)), plans.clone()));
    let mut jobs = [0, 2, 4].map(|tag| vec![job(tag, 200, 900), job(tag + 1, 200, 900)]);
    for _ in 0..3 {
        for (planner, jobs) in planners.iter_mut().zip(&mut jobs) {
            planner.admit(NOW - PLAN_EVERY, 0, MAX_TIMEOUT);
            let refused = planner.plan(NOW, jobs.len(), jobs.clone()).refused;
            jobs.retain(|job| !refused.contains(&job.tag));
        }
    }
    assert_eq!(jobs.concat().len(), 4);
}

#[test]
fn a_message_too_long_to_pass_at_once_passes_the_urgent_when_its_share_has_been_saved_up() {
    let mut planner = Planner::new(None, SharedPlans::default());
    planner.admit(NOW - PLAN_EVERY, 0, MAX_TIMEOUT);
    let passing_after = |plans: u32| {
        planner.on_carried(10_000_000);
        let jobs = vec![job(1, 500, 700), job(2, 5, 800), job(3, 6, 800)];
        let classes = planner.plan(NOW + plans * PLAN_EVERY, jobs.len(), jobs).classes;
        classes.into_iter().find(|&(_, class)| class == Class::Passing).map(|(tag, _)| (tag, plans + 1))
    };
    // A sixteenth of 10 MB a plan, of which two plans' worth is kept for newcomers.
    assert_eq!((0..20).find_map(passing_after), Some((Tag(2), 10)));
}
