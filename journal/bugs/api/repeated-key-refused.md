# A repetition reported a refusal for a change that was then saved

Found by a model tester (api-1). Without a quorum, the repeated command printed `refused: no_quorum`.

The client considered only the attempts of the present call. Under a key that the caller supplied, a refusal that is not
final is now unknown. `TestRefusalUnderAnEarlierKeyIsUnknownUnlessFinal` shows it.

Cost: a script that passes its own new key gets exit code 3, not 1, for such a refusal.
