package apitest

func (backend) IsOverloaded() bool { return false }
