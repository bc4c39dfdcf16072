use super::*;

/// One name at one server, and the pushes that have claimed it, in the order in which they did.
struct Model {
    fence: Fence,
    claims: Vec<Claim>,
    latest: Option<Admission>,
    /// The push whose draft is open.
    holder: Option<usize>,
    /// With the push that wrote it.
    object: Option<(Version, usize)>,
}

#[test]
fn no_order_of_claims_commits_removals_restarts_and_forgetting_lets_a_push_replace_a_later_one() {
    let (mut replacements, mut refusals) = (0, 0);
    for seed in 0..2_000 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut model =
            Model { fence: Fence::new(), claims: Vec::new(), latest: None, holder: None, object: None };
        for step in 0..60 {
            let current = model.object.map(|(version, _)| version);
            match rng.u8(..12) {
                0 => (model.fence, model.latest, model.holder) = (Fence::new(), None, None),
                1 => (model.latest, model.holder) = (None, None),
                2 => model.object = None,
                3..=4 => model.claims.push(model.fence.claim(current)),
                5..=8 if !model.claims.is_empty() => {
                    let push = rng.usize(model.claims.len().saturating_sub(4)..model.claims.len());
                    match model.fence.admit(model.claims[push], model.latest.as_ref(), current) {
                        Some(admission) => {
                            (model.claims[push], model.latest, model.holder) =
                                (admission.claim, Some(admission), Some(push))
                        }
                        None => refusals += 1,
                    }
                }
                _ => {
                    let (Some(push), Some(latest)) = (model.holder.take(), &mut model.latest) else {
                        continue;
                    };
                    assert!(
                        latest.claim.may_replace(current),
                        "seed {seed}: a push with no rival was refused"
                    );
                    latest.end(Some(Version(step)));
                    if let Some((_, writer)) = model.object.replace((Version(step), push)) {
                        assert!(writer <= push, "seed {seed}: push {push} replaced push {writer}");
                        replacements += 1;
                    }
                }
            }
        }
    }
    assert!(replacements > 1_000 && refusals > 1_000, "{replacements} and {refusals}");
}
